# A repeated query read another tenant's table

## Who found it

A model tester of [the repeat](table-fails-once-after-migration.md), before its release.

## How it showed

A pool named the tenant with `SET LOCAL`. After a migration, one `fetch` gave the default tenant's rows.

## Cause

The repeat came after a whole rollback, which ends local settings. I had overlooked the method that a table's writes use
for this, and so turned a small fault into a wrong answer.

## Fix

It goes back to the savepoint after the pool's settings.

## Test

`TenantsIT.aQueryThatIsRepeatedAfterAMigrationKeepsItsTenant`, which was not run without the fix. The tester's script
showed the bug.

## Cost

None.
