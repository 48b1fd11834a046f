# On a plain connection, a commit lands after the receipt, in part

## Who found it
A reader of the manual of release 0.3.0, a model. A test then showed it.

## How it showed
A proxy held up the commit of a plain connection, and the row was stored after the receipt.

## Cause
The commit was a direct effect. Closing its socket does not call back bytes that are in the network.

## Fix
`commit()` now goes through the same window as a guarded one, and is sent again if it was late and its tickets are
current. It stays synchronous.

A statement in auto-commit mode, and a `COMMIT` in SQL, are still open. The guard would have to put each such statement
in a transaction, as `GuardedDataSource` does. That was designed and not built: threads may share a plain connection in
that mode, and another thread's statement would join the transaction and be lost with its rollback.

## Test
`EscapesIT.aPlainConnectionsCommitDoesNotLandAfterTheReceipt` was an expected failure, and passes now.
`BareJdbcIT.validCommitOutlastsAStall` checks the other side. `OpenBugsIT` has the open part.

## Cost
Such a commit takes one more round trip, and needs 600 ms of lease.
