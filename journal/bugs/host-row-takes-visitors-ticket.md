# A work with no tickets gave its row those of a stage that had run in it

## Who found it
A model tester, as a lead from reading.

## How it showed
A request with no ticket completed Bob's future, whose stage read Bob's row there. The request then saved a row that stated no tickets. That row
took Bob's ticket, and would have been purged with his data. Without the stage, the save is refused.

## Cause and fix
In a host with no tickets, a stage's reads count as exact sources, so that the stage itself can save. They stayed sources after it had ended. They
now become guesses then, from which no row inherits.

## Test
`WardIT.norDoesTheRowOfAHostWithNoTicketsTakeThoseThatAStageHasRead` failed without the fix.
