# A backlog stays on the connections that were open when it was sent

## Who found it
CI, where `SlowNetworkTest.theLogKeepsUpWithAStormOnALongLossyPath` failed once. The lead developer, a model, found the
cause. The code was the same in release 0.3.0.

## How it showed
The last entry of a storm on a long, lossy path was not committed within a lease. CI kept no more than that. With prints
in the transport, on a busy machine, the bad runs had one of two beginnings:

- A frame of 120 to 170 kB was sent when only one or two of the 16 spare connections had finished their handshakes.
- A frame of up to 209 kB was sent whole, by the lane's own connection, when none had.

One connection carries 27 kB/s there, and pieces are joined in order, so everything waited for that frame. After 5 s its
pieces timed out and were all sent again by the lane's own connection, which made it worse. The log did not catch up
within the storm. In a real cluster that would cost every host its lease.

## Cause
A frame was given for good to the connections that were open at that instant. The spares open one by one over a second
or two, which is just when the first backlog is sent.

## Fix
`PieceSender` queues the pieces. While spares are still opening, each is given 24 kB at a time, so those that open later take
their share. Pieces that had to go by the lane's own connection are sent once more by the spares, as soon as there are
any. Nothing is held back while no spare is open, and with all 16 open a frame is dealt out at once, as before. The
protocol is the same.

The old and the new code ran the storm at the same time, four copies of each on 16 cores, at load averages of 130 to 225.

| | the test failed | the last commit took over 3.5 s by the test's own print |
| --- | --- | --- |
| before | 6 of 24 | 13 of 24 |
| after | 1 of 24 | 9 of 24 |

The columns differ, probably since a starved test reaches its assertion late. At that load the handshakes themselves take
seconds, which no dealing cures (`starved-or-slow-log`). So the class now runs by itself, like the others that hold the
product to a lease during a burst. Its limits, timing and workload are unchanged.

Holding large frames back until a spare opens was not built. A firewall that allows no further connections would then
slow every commit.

The first version kept that window for as long as fewer than 16 were open. A tester, a model, showed that a proxy which
admits only one spare then throttles the log for good: at 180 ms each way a batch took 6.7 s, against 0.8 s with no spare,
and the host lost its lease. The window now lapses once no further spare has opened for 2 s.

## A second cause

Spares were dialled only as a large frame was sent, and only once the path had stayed slow for 500 ms. The Raft library
sends nothing while its window is full. So if it filled within those 500 ms, dialling began after 2.5 to 5 s, with the
whole backlog on one connection. The first fix left that as it was.

A large frame on a path that has given one slow answer is now cut into pieces and remembered for 5 s. The connection's
tick dials for it as soon as the path has proved slow. A pause alone still dials nothing.

A reviewer, a model, found this, and measured a prototype of the same idea without the first fix: 7 of 220 timed storms
missed the limit before, and 0 of 223 after. That prototype used no spare until half were open, which was not taken,
since a path that admits one spare would then never use it. The two fixes together have not been timed in that way.

## Test
`PiecesTest.aBacklogFromBeforeThePathWasKnownToStaySlowOpensTheSpareLinks` forces that order, and failed before.
`SlowNetworkTest.aPathThatAdmitsOnlyOneSpareConnectionIsNotThrottled` failed with that first version.
`SlowNetworkTest.aBacklogFromBeforeTheSpareConnectionsOpenedIsSpreadOverThem` sends one message that a single connection
needs 30 s for. It failed without the fix, and takes 11 s with it, set-up included. A first version ran at 27 kB/s and
failed either way: the harness's proxy delivers 64 kB at once, after a silence for which a node closes the connection.

## Cost
While the spares open, up to 512 pieces are sent a second time. CI takes about a minute longer.
