# D9: a migration with a deferred key cannot commit

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The commit failed with "pending trigger events".

## Cause
The trigger that ends a migration was queued first, and altered the table while the key's checks waited.

## Fix
That trigger only queues a second step, which runs after the others.

## Test
`MigrationsIT.rowsWithADeferredKeyCanBeChanged`. It failed on 0.3.0, and passes now. The finder's script now holds.
