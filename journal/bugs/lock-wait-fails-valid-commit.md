# Open: a valid commit fails after a wait for the lock of NOTIFY

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
A commit that notifies failed with `25P03` while another session held that lock for over 400 ms.

## Cause
The lock is taken inside `COMMIT`, where a failure ends the transaction and a wait would miss the deadline.

## Fix
None was built. SQL cannot take that lock beforehand, nor ask whether a transaction has notified. To wait until the lock
is free would so hold up every commit, and another session could still take it first. The error is true, and the caller
repeats the transaction.

## Test
`OpenBugsIT.aValidCommitOutlastsAWaitForTheLockOfNotify` is expected to fail.
