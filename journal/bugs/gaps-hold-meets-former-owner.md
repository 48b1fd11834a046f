# Open: a hold from a gap can fall on the former owner of a number

## Who found it

A model tester gave the lead, and a model fixer confirmed it in the simulator.

## How it showed

The gap gives the number of Ada's ended grant to Bob, and holds him. `recover apply` reads that cell as hers, so her
grant cannot be given anew until that hold is lifted. No live grant is stopped.

## Cause

A table has numbers and no names. It is the same if the gap gave Ada's grant again and held her, and then the hold must
come back.

## Fix

None. The command cannot tell the two apart, so the log would have to keep a number unused for as long as any backup
knows its former owner. Numbers are reused only once over ten million are idle.

## Test

`LostTicketsTest.aHoldOnHimInTheGapDoesNotShowInTheCellThatWasHers` is the expected failure.

## Cost

None.
