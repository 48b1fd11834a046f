# A purger that was cut off in its scan blocked every migration of that table

## Who found it
An independent tester, a model.

## How it showed
A component was stopped while its default purge scanned a table. `begin_migration` still waited 35 s later.

## Cause
[The limit on silence](cut-off-purger-blocks-all-writers.md) was set for the deletion, and not for the scan, which keeps
the table's lock between its pages.

## Fix
Both transactions set it. They also set `tcp_user_timeout`, since a server that is blocked in sending is not idle. That
part has no test.

## Test
`PurgeIT.norDoesOneThatIsCutOffInItsScanHoldUpAMigrationForLong`, which failed before.
