# J46: `verify()` asked whether a role may purge, and not whether anything does

## Who found it

A model that read the journal. The rest was the known issue `revoked-rows-stay-unless-purged`.

## How it showed

Revoked rows stayed in a table, its dumps and its replicas for ever in three set-ups: only Python used the table, the
data source had one connection, or the one role that might delete was never started. `verify()` passed in each.

## Cause

The check looked only at grants. Python had no purger, and the Java one gives up on a single connection, where it would
commit the application's work.

## Fix

Python now purges by default, on a thread and a connection of its own. The query, the start of a sweep and its time
limits moved from Java into `protect.sql`, so that both clients use the same ones.

Each sweep leaves its time in `fenceline_guard.sweeps`. `verify()` of a source with one connection fails unless a purger
has swept each of its tables within a day. A role that may not delete gives a purger a day to turn up, so that
components can start in any order.

What remains is the stated limit that copies stay while no purger runs. A reader that is never restarted does not
notice, nor does one on a standby or in Python. The journal's earlier argument still rules out letting readers purge.

## Wrong turns

Having the sidecar purge would have kept one loop, but it would need the database's password, and would connect wherever
a caller said. Refusing Python's writes until a purger had run would have broken the manual's own example.

The record was first meant to be an ordinary table. A publication `FOR ALL TABLES` would have taken it in and stopped
its subscribers, so it is unlogged.

The first `begin_sweep` passed `revoked::text`, which drops the quotes that `is_hidden` searches for. Eleven cases of
`PurgeIT`, all with foreign keys, then purged nothing.

A tester then found three faults in the fix. After a weekend off, two services that read each other's tables each refused
to start for want of the other's sweep. Time in which nothing ran now counts against nobody, and a component that purges
waits for no other. A short Python job stopped its scan at the exit, yet had already recorded it, so it never got past a
table's first rows. It now scans on for 4 s, and records only a whole sweep. Last, the purger lost a role from `SET ROLE`.
The first two scripts hold now, and the third was not rerun.

## Test

`PythonIT.revokedRowsArePurgedAndNoOthers` has a live, a held and a damaged row, a referring table without a key, and
several batches. `PurgeIT.aRoleThatMayPurgeAndDoesNotRunCountsForADay` is new.
`aComponentWithOneConnectionIsRefusedUntilAPurgerHasSwept` replaces the expected failure, which asked that source to
purge by itself.

## Cost

A Python process that may delete opens one more connection every few seconds, and scans for a tenth of the time at most.
Its exit can wait 5 s. A source with one connection does not start before its purger has run. The loop of a sweep now exists in two languages. Speed was not
measured.
