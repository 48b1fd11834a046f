# A plain commit that was refused returns normally

## Who found it
An independent tester, a model, who read the fix for a plain connection's commit.

## How it showed
With no lease, `commit()` rolled back a notification, or a write to a foreign table, and gave no error.

## Cause
A transaction without an id was taken for one that had only read. Neither takes an id before the commit.

## Fix
It ends quietly only after a revoke, and only if it locked no foreign table for writing, sent no batch, and had no text
that says `notify`. After a revoke, a notification that only a function's body names was still dropped in silence, until
[a later fix](unseen-notify-is-dropped-quietly.md).

## Test
`BareJdbcIT.refusedCommitFailsAlthoughItsWorkTookNoTransactionId` and `soDoesOneWithNoLeaseWhateverItSeemsToHaveDone`.

## Cost
With no lease, the commit of a transaction that only read now fails too.
