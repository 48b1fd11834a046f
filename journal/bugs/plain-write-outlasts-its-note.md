# A plain write could outlast its note

## Who found it
The author of [the plain server's notes](killed-denial-stays.md), a model, by reading.

## How it showed
A withdrawal stalls in its provider for over ten minutes and is then stored, and its server dies before it answers. The
other servers had lifted its hold and dropped its note, so access went on.

## Cause
No provider can say that a write is over, so the other servers stopped looking after 600 sweeps.

## Fix
We had feared that keeping notes for longer would fill their room. But nearly all failed writes are seen to fail by their
own server, which still drops their notes after ten minutes. Only a write whose end nobody saw is now looked for during
30 days, and each of those needs a crash or a stall. A write that finds no room for a note keeps its holds, since nothing
lifts them.

## Test
`HapiServerIT.aWithdrawalThatStallsForLongerThanAFailedOneIsWatchedStillTakesEffect` runs 620 sweeps by hand.

## Cost
For each write that a crash left unstored, each server asks its provider and the log every 10 s for 30 days. A server of
an earlier release still drops any note after ten minutes.
