# Hosts as witnesses to the time

## The problem

The first design took a receipt's times from the log nodes alone: the interval on which a majority of
their clocks agreed. Its unit test let only a minority drift, so it passed. Random fault mixes did not.
Seeds 9024, 9028, 9029, 9030, 9031, 9036, 9122, 9135 and 9235 gave between 71 and 4,782 false receipts each.

Nodes that go wrong together agree perfectly. Ten seconds at rate 1.1 leaves them all a second ahead
for good, and they printed that with a width of milliseconds. Steps were meant to be caught by
comparing the wall clock with the boot clock, but a node that restarts under a step takes the stepped
clock for its baseline.

Three of the seeds also showed late effects (108, 142 and 15) and resurrected reads, which looked like
a broken deadline. The checker holds effects to the printed last stale moment too, and that was too
early. In the 20 examples that each run kept, the latest came 27 ms after acceptance, and no run had an
effect after the client saw its receipt complete. The rest could not be examined, as the histories
were not kept. With true times, all three seeds show none.

## Options

Only the last was built. The others fell to argument, not to measurement.

| option | why not |
| --- | --- |
| Allow for 10% drift since the node started | True, and useless: the interval grows by hours a day. |
| Keep the step baseline across restarts | Does nothing for drift, which most of the seeds had. |
| Read the kernel's NTP error estimate | It repeats what the time daemon believes, and a slewing daemon is the fault in question. |
| Five fixed hosts, replaced when silent | Needs seats and timeouts, and every node would pick the first five to connect. |
| **Ask all hosts in random order, and keep the last five answers** | |

A node asks one host every 10 ms, so the cost is the same for any fleet, and a silent host simply
drops out of the last five. A stamp reads one volatile list, and waits for nothing.

## What the details are for

- **Disagreement covers every clock.** The first sketch always took the log nodes' interval together
  with the hosts' majority. But drift is permanent, so two of three hosts can be wrong as well. Once the
  two majorities differ, one of them is wrong, and the interval covers everyone. The price: with the log
  nodes a second off and one host a day off, receipts are a day wide.
- **A wide reading confirms nothing.** An old reading overlaps every wrong clock, and would lend it a majority.
- **Readings are passed on, and saved.** A node can reach the leader before any host has found it, and
  nodes that restart together have nobody to ask. A second-hand reading keeps its age, so passing it
  back and forth does not keep it alive.
- **Readings end after 30 s.** Otherwise a cluster whose hosts were shut down would print ever wider times.
- **The simulator still stamps the exact time.** It runs the questions and answers, but a wide interval
  would hide a seal that came too early.

## Results

All nine seeds held, with the checker unchanged. The first runs of 9024 and 9028 were void, since one
fault could not be applied; they showed no violation, and each held on its second run.

On three local nodes and one agent, with the machine's load at two to three times its cores, the 24
times in 8 receipts were 2.2 to 17.7 ms wide, with a median of 5.9 ms. The cost to latency was not measured.

## When every clock is wrong

Seed 820044 slowed all five nodes by 0.55 s, and 7 s later all three hosts by 0.38 s. The interval covered every
clock, and still missed the truth in 626 receipts. I first took that for the impossible case. It is not: the clocks
were in open disagreement from the first fault on, and the design went on assuming that one of them was right.

| option | why not |
| --- | --- |
| Excuse such runs in the checker | Less strict, and the evidence was there to be had |
| Carry the last agreed time forward at any allowed rate | The tightest at first, but it grows by hours a day while a dispute lasts, and a restarted node has no such time |
| Compare with `CLOCK_MONOTONIC_RAW`, which daemons do not slew | Would catch a bad time server, but a workload's `clock_rate` moves every clock, and so does a bad clock source |
| The requester's clock as a witness | Gives only a lower bound, and lets any caller widen receipts |
| **In a dispute, widen by 30 s of the worst allowed drift** | |

It needs no state that a restart could lose. The doubt lasts 30 s beyond the dispute, since two groups of wrong
clocks agree while one passes the other. A dispute needs most hosts to be over 50 ms from the nodes, so that a fleet
with ordinary scatter and a few wild hosts keeps its narrow times. The price is receipts 6 s wide while it lasts.
The checker was not changed.

## A dispute with nobody wrong

After a power loss, one audit run printed times 6 s wide for 35 s. A stamp took the nodes' time at one reading of the boot clock, and
carried the hosts' readings to a later one. Whatever held the thread up in between counted as a difference of clocks, and so did
a host's reading that arrived meanwhile. On restarted nodes under load, that gap was up to 43 ms. The machines of that run agreed only within about 30 ms,
so 20 ms made a dispute. The nodes' time now comes with its boot-clock reading (`Stamp`), and the hosts are compared as of that, by readings
from before it. No threshold changed, and no interval is narrower than the rule allows.

`audit/check` ran with all nodes killed twice, four busy loops on its 8 cores, and the agents patched to answer 30 ms ahead.
Alternately, the old code had disputes in 3 runs of 3 (five in all) and the new in none of 3. The original run's logs are gone, so that this was its cause is an inference.

My first guess was that a node's first stamp, which loads classes, is enough by itself. It was not: 24 restarts on starved cores, each
followed by one revoke, gave no dispute, and 8 of them had the 30 ms. It took a load on every node.

## Three of five is not most of a fleet

The black-box check's run 11 printed times 6 s wide for a minute after its first leader kill, with no clock upset. Its record was not kept, so
the cause below is inferred: it was reproduced in a test, not on those machines.

Its 20 hosts shared four virtual machines, and such machines' clocks agree only within tens of milliseconds. Two things then meet.

- Nodes that are not within 2 ms of each other give an interval that covers all their clocks. When one dies, its reading is dropped after a
  second, and the interval shrinks. A machine that was near the dead node's clock is now over 50 ms from the rest.
- "Most hosts" meant three of the last five read. With a quarter of the hosts far off, 7% of samples of five are that, a hundred are drawn each
  second, and one is enough for 30 s. The plan's pauses of nodes at 28 and 35 s would have renewed it.

The second is a fault by itself: three wrong hosts among 20 made every receipt 6 s wide, for good. `HostClockSamplesTest` has both cases; before the
change their widest times were 6.08 and 6.41 s, and now they are under 0.1 and 0.5 s.

| option | verdict |
| --- | --- |
| Raise the 50 ms | Weakens what is promised when every clock drifts, and leaves the wrong minority |
| Measure the gap from every node's clock, the dead ones' too | A wrong minority of nodes could then hide a dispute, and a restarted node knows no dead node's clock |
| Use 32 samples for the interval too | The oldest is 320 ms old and 64 ms wide, so every receipt would be wider |
| **Keep five for the interval, and let up to 32 from the last second outvote a dispute** | Built |

The price: in a fleet of over five hosts a real dispute begins up to 170 ms later. A dispute is now logged with the clocks that caused it, which would
have settled this in a minute. Times are still 6 s wide when most hosts really are over 50 ms from the running nodes.

My wrong guess was another stale clock reading in the poll, as in the section above. Every reading there is taken afresh.

## Hosts that have gone

With two of three hosts retired and every clock right, receipts' times grew to 5 s wide: the old samples stayed among the newest five, and were too wide to confirm anything. The same run now stays within 0.02 s.

Dropping every old sample was the simple way, but a paused host is a witness against nodes that have drifted since. So an old sample goes only if its host has left the registry, or if it allows the nodes' time
and newer samples are near that time. A host counts as gone only once the node has seen it leave: a node that is replaying its log does not know every host yet, and would throw away the samples that it had saved.

## What remains

No design can know the time if every clock goes wrong in step: each machine then sees just what it would see if
all were right. The generator draws such faults only by coincidence, since each has its own start and length.
The generator was left as it is.
