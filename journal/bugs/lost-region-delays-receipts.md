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

## The cause, proved

[Traces of rounds](../tracing-rounds.md) ruled the log out. In three runs of `box-lost-site` on 32 quiet cores the
slowest receipts took 5.3, 6.4 and 6.4 s, and were due just before the split. No traced revoke took over 5.0 s to its
seal at the new leader, and in the two slow runs none took over 4.5 s. So the time went after the seal.

The client sends revokes in groups, each of which is one line of its call stream. When a failover moved a group that had
been accepted, it asked for each receipt with an HTTP request of its own. At the peak that is 2,000 to 4,000 requests,
many of them first at a follower and then at the leader. Each has its own stream, token check, hand-overs to a worker
and whole receipt. They are also the oldest revokes, so their delay comes on top of the longest fence wait. The earlier
fix had made more of them.

A line `receipts` now waits for all of a moved group's receipts. A node that does not name it in `fenceline-more-calls`
is asked as before.

To prove it on four cores, a drill with three nodes in three regions took 300 revokes a second, and 10,000 a second in the
last 0.4 s before the split. That moves about as many revokes as the peak does. The two builds differ only in whether the
nodes name the new line. The cores were saturated, so only the difference means anything.

| three runs each | slowest receipt, s | longest stall, s | calls for receipts, with the audit's |
| --- | --- | --- | --- |
| A request for each receipt | 7.8, 8.9, 7.4 | 1.3, 2.3, 1.5 | 5,588; 4,608; 3,660 |
| A line for each group | 4.9, 5.9, 5.2 | 0.8, 0.8, 0.8 | 574; 579; 504 |

At an even 2,500 a second, with about 750 moved revokes, one pair gave 5.5 and 5.4 s. That is why small drills never had
the tail. The run with 200 hosts and its 12.1 s was not repeated.

`ClientFailoverTest.acceptedRevokesAreNotSentAgainButOnlyWaitedFor` now expects the one line, and `RevokeGroupsTest` has
two cases for the node's side.

## What is still on top of the fence wait

- **The election, for some revokes.** A renewal that the lost leader had replicated, but not announced as committed, is
  applied only in the next term, and its fence wait counts from then. One trace shows it: commit 521, gather 4,400 and
  seal 57 ms. The run of 5.9 s above had 745, 4,420 and 92. Counting from the entry's arrival would save that, since the
  lease was asked for earlier still. It changes a rule of safety, so it needs `lease.pml` and a planted bug first.
- **The replies.** All held receipts leave together, which took 0.3 to 1.2 s on four saturated cores. A temporary log of
  the pacer showed the loop waiting for a core four times as long as it ran, and the stream unwritable for up to 0.45 s.
  A reply that is over a second old also waits one round trip for the majority to confirm its token.

Sending the accepted groups again whole was turned down on paper. It needs no new line, but a key that the log has
forgotten would revoke a grant that has been given anew.

## On 32 cores, in turns with 04dc6709
`box-lost-site` ran three times on each. The machine was short of CPU in the first two turns. No run lost work or killed a component.

| the slowest receipt, in ms | first turn | second | third |
| --- | --- | --- | --- |
| 04dc6709 | 5,841, and some revokes after the return never completed | 6,149 | 6,358 |
| acb7185c | 5,208 | 5,273 | 4,996 |

That meets the target of 5.5 s. In the ten seconds after the return, no receipt of the new code took over 0.7 s. The stall of acceptance was not read out.
