# Narrowed: an `ENABLE` on the stored name was ignored

## Who found it
A fixer, a model, who tried the rest of [a bug's kind](policy-on-stored-name-is-ignored.md).

## How it showed
An owner enabled row security on `t_stored`, which had no policy, and so asked to hide every row. Components read on.

## Cause
Protection has row security on already, with a policy that passes all rows. The command's only trace is a new version of
the table's row in `pg_class`, which a repeated `GRANT` leaves too.

## Fix
An event trigger refuses the command, and names `begin_migration`. It had been tried, and had failed in two ways.

| obstacle | way round |
| --- | --- |
| The owner could not restore a dump that had the trigger. | The trigger and its function are members of the extension `plpgsql`, which dumps skip. |
| It missed a command that a `DO` block computed. | `PG_CONTEXT` has the text of each statement on the stack, computed ones too. |

The function is in `pg_catalog`. In our schema, a `DROP SCHEMA ... CASCADE` would reach a member of `plpgsql`, and through
it the extension. It also runs as whoever alters any table, a superuser included, so it calls none of the owner's functions.

The first version dropped the passing policy, as the command means. But the trigger goes by text, and a false match would
then have hidden every row of a sound table. A false refusal costs one command.

## What is left
Only a superuser can add the trigger, by `hide_values` or `protect.sql`. A database that its owner has restored or upgraded
lacks it until then, and a managed server never has it. `verify()` could refuse such a database. That would stop the
owner's restore, which the manual promises, and every managed server, for a command whose whole meaning is that nobody may
read the table.

## Test
`SetUpIT.anEnableThatWouldHideNothingIsRefused` has five forms of the command, on PostgreSQL 15 and the newest. The first is
the old expected failure. That is now `OpenBugsIT.rowSecurityWithNoPolicyIsEnforcedOrRefusedAfterAnOwnersRestore`.
`OwnersIT` restores as the owner, with the trigger in the source.

## Cost
Each `ALTER TABLE` in the database runs one more query of the catalog. Not timed.

## Refusing any change of the table's row: tried, and not kept
An audit proposed that, without the trigger, a table be refused once its row in `pg_class` is newer than its pass, and that
a digest of the row spare harmless changes. We ran each command twice as the owner on PostgreSQL 15, and compared the row.

| Command on the stored name | The row's version | Its content |
| --- | --- | --- |
| `ENABLE ROW LEVEL SECURITY` | new | the same |
| `GRANT`, `GRANT ON ALL TABLES IN SCHEMA` or `SET (fillfactor)`, repeated | new | **the same** |
| The first of each, `REPLICA IDENTITY`, `TRUNCATE` or `VACUUM FULL` | new | changed |
| `CREATE INDEX`, `ANALYZE`, or `OWNER TO` the same role | the same | the same |
| The owner's restore | new, in all ten tables | not compared |

So the rule would stop every table after each restore, and on a managed server after six of those nine harmless commands.
With the digest, a deployment that repeats its grants would still stop its tables. And after one harmless change the digest
differs for good, since a component cannot renew it, so a later `ENABLE` would pass unseen.
