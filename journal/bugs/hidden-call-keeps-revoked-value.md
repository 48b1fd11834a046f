# A call that no name shows keeps a revoked value

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
A function put a call of `setval` together, and the first run left a revoked row's value in the sequence.

## Cause
[The search](setval-keeps-revoked-value.md) followed only names that were written as calls.

## Fix
It also follows operators, aggregates, casts, domains, defaults, checks, policies, rules, partitions, foreign keys'
actions and SQL's own `PREPARE`. Once anything on the way runs SQL from a string, every word counts as a call.

No search can know a name that is computed, as by `'set' || 'val'`. So SQL that is more than one constant now counts as
calling all that its role could: `setval` if the role may update a sequence, any lasting function that it may execute,
and whatever the definer functions that it may execute lead to. That refuses an audit trigger with `EXECUTE format(...)`
after a `GRANT ALL` on sequences, and the error names the one grant to take back.

Three other ways were weighed and not built. A read-only first run stops `setval`, but also every write, and no other
server. To learn all revoked tickets first would scan the whole table for each statement. To stop at each row that the
client has not approved would repeat lasting calls even where nothing is revoked.

## Test
`EscapesIT.norDoesARouteThatNoNameShows`, `norDoesAStatementThatWasPreparedInSql`, `norDoesACallWhoseNameIsComputed` and
`computedSqlRunsOnlyWhileItCanReachNoSuchCall`. Defaults, policies, rules, partitions and PL/Perl have no case.

## Cost
The search for a short query rose from 0.18 to 0.32 ms, and for an update to 0.44 ms. Each is the mean of 2,000 calls
from `pgbench` on a busy machine. The rule for computed SQL added nothing that showed: 2,000 searches of a short query
took 599 ms before it and 590 ms after. It needs an upgrade step.
