# A migration waited for as long as autovacuum worked

## Who found it
An independent tester, a model.

## How it showed
`begin_migration` waited for a slow autovacuum, which a plain `ALTER TABLE` cancels after 1 s.

## Cause
The server cancels it only for a wait of a whole `deadlock_timeout`, and `lock_all` lets go after half of that.

## Fix
It first takes the lock that a vacuum has, which holds up no statement, and waits for that one in the usual way.

## Test
`OwnersIT.aMigrationDoesNotWaitForAutovacuum`, which failed before.
