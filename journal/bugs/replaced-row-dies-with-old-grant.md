# T23: a replaced row dies with its old grant

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An update that gave every column kept the old ticket if a value was an enum, a local time or had a control character.

## Cause
Only plain constants were looked for in the plan, whose XML could not hold some characters.

## Fix
The server evaluates each assigned expression that needs no column, and the parser takes any character. Where there is
no plan, the update is refused. See [the design](../declared-tables.md).

## Test
`RowTicketsIT.aRowThatIsReplacedWholeLeavesItsOldTicketWhateverTheTypes`, and the test after it. It failed on 0.3.0, and
passes now. The finder's script now holds, with the tables that have no tickets declared.

## Cost
An update in a function or a `MERGE` must say `tickets || ?`.
