# D6: a migration stops a subscriber

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An `UPDATE` in a migration went out under the table's first name, and the subscriber stopped for good.

## Cause
The table has that name during a migration, and `NAME_stored` otherwise.

## Fix
The commit fails if the migration changed a published table's rows, and names the way that works. [Leaving the table its
name](../tables-own-name.md) was tried, and made other things worse.

## Test
`MigrationsIT.noChangeIsPublishedUnderTheWrongName`. It failed on 0.3.0, and passes now. The finder's script now holds,
with the update made under the stored name; as written it stops at the refusal.

## Cost
Such changes must be made outside `begin_migration`.
