# T18: Python's first commit is not durable

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A commit that had to open its window twice returned without waiting for the disk or the standby.

## Cause
The second window read the `synchronous_commit` that the first had turned off, as the protocol's page told every client
to.

## Fix
The window's SQL keeps the first value in the transaction, which mends every client. Python also keeps it, for an older
sidecar.

## Test
`test_a_commit_is_durable_however_often_its_window_opens`. It failed on 0.3.0, and passes now. The finder's script now
holds, with the tables that have no tickets declared.
