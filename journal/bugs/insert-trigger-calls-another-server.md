# An insert could pass its values to setval or to another server

## Who found it
An independent tester, a model.

## How it showed
An insert trigger sent the new value through `dblink_exec`. The patient was revoked and the commit failed, but the value
stayed on the other server. An update with the same trigger was refused.

## Cause
`open_write` made the search for lasting calls only for an update or a deletion, since only those meet revoked rows. A
`put` of a new row was not checked at all.

## Fix
The search runs for inserts and for `put` too. A statement that names no protected table
[can still make such a call](lasting-call-lands-after-receipt.md).

## Test
`EscapesIT.aNewRowsValueIsPassedToNoSuchCall` failed before, for an insert, `put` and `putAll`.

In `OwnersIT`, a superuser's insert trigger put a table's name together, and this rule then refused it before the check
of definer functions that the test is for. It now hides the name by an escape in one constant, and demands the same
error.

## Cost
The search took 0.5 ms for the text of a `put`, as the mean of 2,000 on a busy machine, and 0.5 s for one insert with
10,000 rows of constants. It is repeated only when the transaction's text changes. A trigger that routes rows by
computed SQL is refused while its role may update a sequence.
