# After a revoke, a notification that no text shows was dropped without an error

## Who found it
The author of [the fix for plain commits](plain-refused-commit-returns.md), a model, noted it. A second reader, also a
model, found that it was not listed.

## How it showed
A transaction read a view that calls `pg_notify`, and one of its tickets was revoked. `commit()` rolled back and
returned.

## Cause
A transaction that has only read ends quietly after a revoke, and the server does not show that one has queued a
notification. It takes no id or lock for that before the commit.

## Fix
The client keeps the transaction's texts, up to 250,000 characters. Only if the commit cannot go ahead does it ask the
catalog what may notify: functions, followed through their callers, and the views, rules, triggers and policies that the
transaction's locks show. A volatile function that runs SQL from a string counts too. If the transaction used any, it
fails as a write does. Plain and guarded connections share this, in `Notifications`. A plain one also missed a `NOTIFY`
that came before its first effect.

An exact answer was looked for. `PREPARE TRANSACTION` refuses a transaction that has notified, but servers have it
switched off. `trace_notify` tells of each call only at a level that would also send the application every debug
message.

A second reader, a model, found routes that the search misses: a domain's `CHECK`, and SQL that a view or a built-in
function such as `ts_stat` computes. Going through each catalog that can call a function found six more: a table's
check, a column's default, an argument's default, a policy or an operator that calls `pg_notify` itself, and a function
that is called as a column. The search now has one list of those catalogs and one rule for all. An entry that no lock
can show, such as a domain's, counts for every transaction. To fail every read whose ticket is revoked before its commit
would be exact, but one patient's revoke would then fail a finished read of many.

## Test
`NotificationsIT` has eleven such routes. Each is shown to notify, and each ended quietly before. Event triggers have no
case. The first fix has
three other tests there, which failed before. `CopiesIT.oneThatNoTextShowsIsRolledBackAfterARevoke` now demands
the error as well.

## Cost
A read that used such a function fails with `FL001` if a revoke comes before its commit, and with `FL003` if it has over
16,384 tickets. Any other read in those cases takes one more query.
