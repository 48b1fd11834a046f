# A spare copy lands after its receipt

## Who found it

The author of the spare copies, a model.

## How it showed

A copier that stalled after its check stored a revoked job's ciphertext after the complete receipt.

## Cause

No permit can name a held ticket, so copies were written under none.

## Fix

This had been put off because it seemed to need a new kind of permit in the guard and the agent. That was wrong:
`beginForAll` already names no ticket, and every receipt waits for it. Each request of copies opens one, and then checks
that no job is revoked.

The request goes through `Delivery`, so the broker holds the deadline. That needs the record's timestamp, which used to
hold the job's offset. In format 2 the offset is in a header, and the topic's name ends in `-2`. Format 1 is still read
and deleted. The clock's topic is `fenceline-kept-clock-ID`, so that a consumer needs no rights under another prefix.

## Test

`SpareCopiesIT.aCopyThatIsHeldUpIsNotStoredAfterItsReceipt` and `copiesInTheFirstFormatStillRun`.

## Cost and what is left

A request of copies must reach its broker within a second, and one with no answer holds every receipt for up to 1.4 s. A
consumer of 0.5.0 does not see new copies. The copier does not check that nobody has altered its topic's timestamp
setting. Its speed was not measured.
