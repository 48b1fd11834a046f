# A plain commit returns although no standby has it

## Who found it
An independent tester, a model, who read the fix for a plain connection's commit.

## How it showed
The lease ran out while a commit waited for a synchronous standby. The commit returned, and a failover lost the row.

## Cause
The abort cancels the effect's statement, and PostgreSQL ends a cancelled wait for a standby with a warning and a
success.

## Fix
Each statement that an abort could cancel, and each commit in a window, looks for that warning and fails with `08007`. A
guarded data source uses the same check.

## Test
`SelfCommitsIT.commitThatNoStandbyHasIsNotReportedAsDone`.
