# A recovered grant that had run out of holds outlived a doubted end

## Who found it
A reviewer, a model, by reading [the rule of measured time](../measured-time.md#limits-of-holds).

## How it showed
A grant that has been carried through a recovery has about 103 holds. If it had used them all and its end came in doubt, the log
neither held nor revoked it. It worked until that end had surely come. 0.5.1 revoked it, which lost its data if the clocks were wrong.

## Cause
The last hold, which is never lifted, was the cell's highest value. That lies outside the band of a carried cell.

## Fix
A band keeps 36 turns back, and seven further recoveries need only 28 of them. The log's own holds and those of connectors may now take
the spare cycle. A lift is refused if it would leave no room for one more hold and for each recovery that may still come.

Two other ways were weighed. Giving the cell its highest value would have made the ticket read as another cluster's, and the next recovery
would have revoked the grant. Letting doubts use up the whole end of the band has the same second fault.

## Test
`RecoveryTest.aGrantThatHasHadAllItsHoldsIsStillHeldAtADoubtedEndAndOutlastsEveryRecovery`.

## What is left
A cell that an earlier release has left at the very last value of its band has no room. That takes over 220 holds before a recovery, and an
open hold across it.
