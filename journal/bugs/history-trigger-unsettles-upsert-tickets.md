# T9: a history trigger unsettles an upsert's tickets

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With a trigger that inserted into another protected table, a replaced row kept its old ticket.

## Cause
The nested insert cleared the one note of the proposed row.

## Fix
Each row of an upsert is noted, for its table and trigger depth. An update takes the note only if the old row was among
the holders of its keys, or collides with it.

## Test
`RowTicketsIT.aHistoryTriggerLeavesAnUpsertsTicketsAsTheyWouldBe`. It failed on 0.3.0, and passes now. The finder's
script now holds, with the tables that have no tickets declared.
