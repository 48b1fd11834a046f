# Open: a plain commit that waits for a standby can appear after the receipt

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

## Test
`OpenBugsIT.aPlainCommitThatWaitsForAStandbyDoesNotAppearAfterTheReceipt` is expected to fail.
`PlainConnectionsIT.aDuplicateGetsNoAnswerWhileNoStandbyHasTheFirst` failed with that fix in place.
