# Turning the default round in protected tables

Most of the leaks in release 0.3.0's tables had one cause: what the check did not recognise passed. These are the
choices that closed them. One design was built for each, and the others were rejected by reasoning. Nothing was timed,
so the manual's figures for tables are from before these checks.

## Which tables a transaction wrote

The server's counts of written rows include earlier transactions and rolled-back savepoints, and leave out foreign
tables. Locks have none of those faults, and cover triggers and cascades, so the commit reads its own
`RowExclusiveLock`s after the deferred triggers have run. The price is that a `DELETE`, or a write of no rows, needs a
declaration too. Narrowing that by the counts would have refused the same statement on some days and not on others.

A declaration is a disabled trigger on the table. A list in `fenceline_guard` would need rights of its own, and would
keep a dropped table's id. A policy cannot be put on a foreign table, and a check constraint keeps partitions from being
attached.

A migration is refused only if it scanned a protected table that has rows, so that old migrations which seed plain
tables still run on an empty database.

## Counting reports

A plain count at the end fails where a function catches an error, since the count is a setting and is rolled back. So
each message has a number, which may repeat and may not skip. The loss of the last message before such a rollback would
still go unseen. Numbers are sent only to a client that asks, so 0.3.0 reads what it always did.

## The set-up's check

An event trigger would refuse unsafe DDL at once, but needs a superuser, and an owner could not restore a dump that has
one. So each statement looks at the relations that it has locked, and the slow search runs only for one that a quick
look cannot clear.

That needs a check around every statement, so statements without tickets are no longer tried bare first. That also ended
two bugs of the second try. A `CALL` is the exception, since one that commits would fail inside a transaction after it
had begun its work.

The first query for notifying functions called `pg_get_function_sqlbody`, which keeps locks on the tables that a body
names. The new check took those as used, and the generated statements failed at once. It now searches the stored tree.

## Notifications

PostgreSQL does not show a queued notification. To guard every commit would fail a reader's commit after any revoke, and
cannot work on a standby. So a transaction is guarded if its text leads to a notification. Otherwise it commits only if
its tickets are current at that moment, and is rolled back in silence if not. A notification that a view hides thus has
no deadline on the server, and is dropped without an error if the lease is lost.

## Purging a table with triggers

To leave such rows would mean that no audited table is ever purged. To fire the triggers and roll back if they write
would miss a notification. So a function with the owner's rights disables them for its transaction. Any role that may
delete can thus delete without an audit, if it lies about what is revoked.

## Whether an update gave every value

A plan lists what is assigned, and not to which column. The server evaluates each expression that needs no column, and
matches the values. The first version cast to any type, and a tester showed `now()` standing for a date that was left
out. Where there is no plan, neither keeping nor dropping the old ticket is safe, so the update is refused.

## Evidence

Of the first 87 new cases in Java, 85 failed on 0.3.0's jar and script. The other two are a control, and a race that
needs PostgreSQL 17.6. Five of 0.3.0's own test classes, with 109 cases, passed with its jar on the new script, before
the last mends to it. `OwnersIT` upgrades 0.3.0's tables on 15 and 18 without rewriting a row.

Leaving a table its own name, which would make a dump of one table whole, was not tried.
