# A policy on the stored name was ignored

## Who found it
An independent tester, a model, on release 0.4.0.

## How it showed
An owner made a tenant's policy on `t_stored`, enabled row security there, and called `protect` again. `verify` passed,
and one tenant read another's row. Trying the rest of the kind showed that a restrictive policy was ignored until
`protect` was called, and that a statement's trigger on the view never fired. A migration also drops the view, with any
rule or trigger on it.

## Cause
Protection turns row security on, and makes up for that with a policy that passes all rows. That voids every other
permissive policy, and the owner's own `ENABLE` then changes nothing. `FORCE` is hidden alike if a component owns the
table.

## Fix
These were weighed, and the last was built.

| option | what speaks against it |
| --- | --- |
| enforce every policy that exists | A policy that a later migration is to enable would hide live rows until then. |
| enforce those that are newer than the protection | It misses an `ENABLE` alone, and a restore makes policies in the order of their names. |
| an event trigger | It needs a superuser, also for each restore. |
| refuse when in doubt, until the owner says | A table with a policy that is off needs that word again after a restore, a `TRUNCATE` or a grant on its stored name. |

An `ENABLE` that changes nothing still writes a new version of the table's row in `pg_class`. So the doubt is a policy
that is newer than the passing one, or such a row from another transaction. Statements, `verify`, `protect` and
`begin_migration` all refuse then, since a migration would otherwise settle the doubt in silence. They refuse a rule or
a trigger on the view too, though the `put` of a table that is already open looks only at the policies.

An `ENABLE` that follows `protect` in the same transaction is told by the numbers of the commands, since `protect` now
touches the passing policy last. `SetUpIT.anEnableInTheTransactionOfProtectIsNoticed` covers it.

An `ENABLE` on a table that has no policy at all is the known issue `enable-on-stored-name-leaves-no-trace`. Two designs
were tried on PostgreSQL 15.

| design | why it failed |
| --- | --- |
| refuse a table whose row in `pg_class` is newer but unchanged | A repeated `GRANT ... ON ALL TABLES`, as deploy scripts run, left the very same trace: a new `xmin` and the same hash. It would stop a sound service. |
| an event trigger, which `hide_values` could add as a superuser | It refused the plain command, but missed one that a `DO` block computed, since SQL cannot read a command's parts. The owner's `pg_restore -1` then failed with "permission denied to create event trigger". |

An audit of 0.6.0 proposed the first again for databases without the event trigger, perhaps with a digest of the row.
Both conditions were tried as queries beside the real protect.sql on PostgreSQL 15, as an owner who is no superuser.

| what the owner did to the stored table | the row is newer | it is newer, with the same digest |
| --- | --- | --- |
| `ENABLE`, which must be refused | refused | refused |
| `ENABLE`, before or after a `VACUUM FULL` | refused | **missed** |
| a repeated `GRANT ... ON ALL TABLES` | **refused** | **refused** |
| `TRUNCATE`, `VACUUM FULL`, or a setting of autovacuum | **refused** | passed |
| `VACUUM ANALYZE` or `CREATE INDEX` | passed | passed |
| `pg_restore`, with or without `-1` | **refused** | not tried |

A refusal stops every statement on the table until its owner acts. So the first would stop a sound service after
ordinary upkeep, and the second still does after a deploy script, while it misses the command. Neither was kept.

## Test
Three tests in `SetUpIT`, and `MigrationsIT.aPolicyThatIsEnabledUnderTheStoredNameIsNotIgnored`, failed before.
`OwnersIT.aTableOfVersion3IsBroughtUpToDate` shows that an upgrade tells a staged policy from an ignored one.

## Cost
A checked statement on a table without policies makes no new look-up, and a `put` makes one. A table with policies takes
several. These are the means of two runs of 2,000 transactions, from `pgbench` on PostgreSQL 15 on a busy machine.

| transaction | before | after |
| --- | --- | --- |
| a read by key | 1.78 and 1.44 ms | 1.59 and 1.64 ms |
| a `put` | 1.40 and 1.32 ms | 1.37 and 1.58 ms |
| a read, with a policy | 2.17 and 2.20 ms | 2.32 and 2.12 ms |
| a `put`, with a policy | 2.24 and 2.28 ms | 2.58 and 2.87 ms |
