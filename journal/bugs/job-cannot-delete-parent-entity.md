# A job could not delete an entity whose collection owns a join column

## Who found it
An independent tester, a model. Release 0.5.0 does not have it.

## How it showed
A listener's `deleteById` failed with `FL003` at each try, and the later jobs of its key waited.

## Cause
Hibernate first sets the children's key to null, and that update was [refused after a
read](sql-update-after-read-is-refused.md). We had called that refusal a small fault with a remedy. But Hibernate writes
this SQL, so the application could not follow the remedy.

## Fix
That bug's fix mends this one, at no further cost.

## Test
`WardIT.anEffectDeletesAnotherGrantsEntityWithItsChildren` was written after the fix. The tester's script failed before
it, and now holds.
