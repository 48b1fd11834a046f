# A plain commit that waits for a standby can appear after the receipt

## Who found it
A tester, a model, left it as a lead. A fixer, also a model, reproduced it.

## How it showed
The standby was absent, and the client went away while its commit waited. The receipt completed with no row visible, and
the row appeared when the standby setting was reset.

## Cause
The wait comes inside `COMMIT`, with the rows still hidden. Only the component's open effect held the receipt, and the
server does not notice during that wait that its client is gone.

## Fix
One was built and undone. The plain commit used the guarded one's two transactions, so that its rows showed at once and
the wait came afterwards. That passed the test. But it also freed the row's lock, so a duplicate of the job found the
row and returned while no standby had it, and a tester lost that row in a failover. A guarded connection makes such a
duplicate wait. A plain one cannot once a broken key has failed the caller's transaction. The loss is worse than this
leak, which only a table that is declared to hold no patient data, or a notification, can have.

`PlainCommit` now asks, in the query that opens its window, whether the commit would wait for a standby. If so it rolls
back a write that was made under tickets, and names `GuardedDataSource` and `Gate.exempt()`. A transaction that has
written nothing commits locally, so that its notification waits for no standby.

A database that is a declared destination is spared, or a service's replicated database of statistics could not be
written from an effect. A standby that is first named within a commit's own 400 ms is not seen.

## Test
`PlainConnectionsIT.aCommitThatWouldWaitForAStandbyDoesNotAppearAfterTheReceipt` failed without the refusal.
`aDuplicateGetsNoAnswerWhileNoStandbyHasTheFirst` failed with the first fix in place. No test covers the notification.
