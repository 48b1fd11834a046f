# T19: put returns without committing

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
On Tomcat's pool without auto-commit, none of seven rows was stored.

## Cause
A statement that outlived `close()` was taken as the sign of a caller's transaction, and that pool closes none.

## Fix
It is the caller's only if the session outlives `close()` too, and a second borrowing gives the same one.

## Test
`PoolsIT.aPutCommitsThoughThePoolLeavesStatementsOpen`. It failed on 0.3.0, and passes now. The finder's script now
holds, with the tables that have no tickets declared.
