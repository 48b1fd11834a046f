# Sweeps kept a migration from its table

## Who found it

A model tester saw it once, and it was listed among the `untraced-stops`.

## How it showed

A migration waited 14 s while 16 pools purged its table.

## Cause

It was traced by reading, and that wait was not reproduced. `lock_all` asks for its locks for half a second, lets go,
waits for those who held the table, and asks again. Each pool sweeps for a tenth of the time. With many pools and a scan
of over half a second, a new sweep has always begun by then.

## Fix

Once `lock_all` has had to wait, it holds a shared advisory lock for each table. A sweep's query fails at once while
another session holds it. The server makes that query, so the Java and Python purgers that ask for it need no change.

## Wrong turns

I first meant the sweep to wait. It would then keep a connection of the application's pool for as long as the migration
waits, which is hours behind a dump.

## Test

`MigrationsIT.noSweepBeginsWhileAMigrationWaitsForItsTable`, which failed without the fix.

## Cost

A table is not purged while a migration waits for it, and an explicit purge then fails with the reason. Each scan reads
`pg_locks` once, which was not timed. The script has version 7. The purgers of 0.5.0 make their own query, and do not
give way.
