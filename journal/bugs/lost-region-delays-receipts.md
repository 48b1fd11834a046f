# Receipts were late after the loss of a region

## Who found it

A developer, a model, in [a run between machines](../between-machines.md#the-lost-region).

## How it showed

A few revokes from just before the split took up to 12.1 s to complete, while later ones took 5.5 s. So the log had
sealed them, and the client had not got them.

## Cause

In a failover the client moves its calls to the first node that says that it is healthy, which is often a follower. They
then stayed there even once a leader was known. A follower that gets no seals goes on saying that it is healthy until a
read finds out. A wait there lasts its 10 s, and then up to 2 s more for the history. That fits the 12.1 s, but the
records of that run are gone, so it is not proved to have been the cause there.

The first guess was that calls stay on the nodes that are cut off. A small `box-lost-site`, with five nodes, three hosts
and 1,500 revokes a second, did not bear that out. Those nodes refused their calls, and the calls moved. It did show
about 600 waits answered by two followers. It had no slow tail of its own: on four shared cores, the revokes from before
the split were all complete 5.7 s after it.

## Fix

Once there is a leader, the client asks it for each receipt that a follower has not given within a second of the call.
The first attempt stays open, and either answer counts. No accepted revoke is sent again.

## Cost

After a failover the leader gets one more wait for each such receipt. It was not timed. The run with 200 hosts could not
be repeated.

## Test

`ClientFailoverTest.lateReceiptsThatAFailoverLeftAtAFollowerAreAskedOfTheLeaderToo` failed without the fix.

The small drill was run again after the fix, and was slower: its slowest receipt took 14.3 s, against 6.3 s before.
That run was already slow before its fault, with medians of 0.6 to 2.7 s against 0.3 s, on shared cores and with other
fixes in the build. So the pair shows no gain, and does not rule out that the added waits slow a starved leader, which
answered 6,725 requests for receipts against 1,791. It must be repeated on a quiet machine.

## On a quiet machine

`box-lost-site` ran on 5f0d401b and 221a5559 in turn, three times each, with 32 cores and 12 hosts. It shows neither a
gain nor a slowdown. The commits differ in other fixes too, and neither had the tail of 12 s.

| commit | longest stall, ms | p99, ms | slowest receipt, ms | requests for receipts |
| --- | --- | --- | --- | --- |
| 5f0d401b | 621, 854, 606 | 4,948, 5,018, 4,554 | 6,551, 5,278, 6,564 | 2,161, 2,356, 1,864 |
| 221a5559 | 597, 613, 648 | 4,943, 4,515, 4,920 | 5,439, 6,398, 6,730 | 2,956, 4,388, 3,195 |

Four of the runs refused one or two valid jobs. That count includes the lost region's own, and whose they were was not
checked.
