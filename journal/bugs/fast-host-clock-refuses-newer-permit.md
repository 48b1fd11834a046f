# One fast host made the loader refuse a newer permit

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

After a revoke beside a host that was an hour ahead, every permit dated within that hour was refused, also once the
clock was mended.

## Cause

A permit must be surely later than the last revoke, and a receipt's late edge was all that the history kept.

## Fix

`DecidedTime` is the late edge, or a second after the latest time that the leader held possible if that is earlier. The
history stores it for a request only where the two differ. A search for a patient gives it as `accepted_by`, and the
loader orders a permit by that.

| Option | Why not |
| --- | --- |
| The early edge | It would let an old permit undo a revoke beside a slow host. |
| A field of the receipt | It needs a new format of leaves, and both verifiers, for something that no auditor relies on. |
| A field of every chunk | Every revoke would pay for a rare fault. A record of its own may also be lost, since the late edge is as true. |
| No second of slack | Nearly every request between regions would need the record. |

## Test

`WrongHostClockIT.onlyAPermitThatIsNewerThanARevokeGivesItsGrantAgain`, with a fast host and with a slow one.

## Cost, and what is left

The record takes about 30 bytes for each request beside a wrong clock, and such a search reads one more key for each
receipt. Neither was timed. A revoke that 0.6.0 accepted keeps its late edge.

The first version had a hole, which rereading found. If most nodes' clocks are behind and have never stepped, the decided
time is early, and a permit from before a revoke could undo it. The hosts' right clocks used to prevent that. So the late
edge stays if several hosts, and most of those that were read, are against the nodes, as
`HostClockSamplesTest.theNodesTimeDatesARevoke...` shows. A fleet of one host cannot outvote them.
