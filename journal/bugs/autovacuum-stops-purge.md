# Every purge of a table with a delete trigger failed during an autovacuum

## Who found it
An independent tester, a model, on release 0.4.0.

## How it showed
Five purges of five failed with `55P03`, and all 50 revoked rows stayed.

## Cause
To turn the triggers off takes a lock, for which the purge waits 0.5 s, since writers queue behind it. The server
cancels an autovacuum only after a whole `deadlock_timeout`. [Migrations had this bug](migration-waits-for-autovacuum.md),
and its fix missed the purge.

## Fix
Both now first take the vacuum's own lock, which holds up no statement. To turn triggers off without a lock, by
`session_replication_role`, needs a superuser. A manual vacuum, or one against wraparound, is never cancelled, so the
purger tries again until that has ended.

## Test
`OwnersIT.norDoesThePurgeOfATableWithADeleteTrigger`. Only the tester's script was run without the fix.
