# Scanning slots instead of waking guards

The busy guard's exception and the grace were later [removed](rolled-back-slots.md).

The last commit that waits for each guard's own answer is 955ddb8. Scanning came with 1a20642.

## The problem
[Waking](waking-guards.md) 250 guards for every feed took two to three cores of each host, and most of the host's share of
a receipt's time. Nearly all of those guards had nothing open on the revoked grant, and the table that they must read
already refused it. A prototype that only scanned, and was not safe, ran at full size with the variants taking turns every 2 s:

| 4,000 processes on 16 hosts, p50 / p99 in ms | 667 a second, evenly | 200 a second, between bursts | a burst of 680 |
| --- | --- | --- | --- |
| waking (0e5b84c) | 11.5 / 17.7 | 11.0 / 25.2 | 46 / 71 |
| scanning | 7.8 / 12.6 | 6.7 / 22.6 | 44 / 62 |

Two things are lost when nobody is asked. The receipt no longer shows that a component was alive, and a woken guard
used to notice that its slot had been put back from an older copy, which can hide an open effect.

## Saying who answered
A component that was not asked is *blocked at its host*, never *acknowledged*. Guards are woken for a lease four times a
second anyway, and record the position then, so a roll call costs no further wake-up. It is a log entry and a leaf of its
own, since a receipt must not change. On `small-storm` it followed the revoke by 414 ms at the median and 652 ms at p99.

## Noticing a slot that went back
`models/scan.pml` has a switch for each of these that fails.

| option | |
| --- | --- |
| Trust the scan | `OldSlotTest.theGuardNoticesBeforeTheAgentHasLooked` fails |
| Keep a count of effects in a second piece of shared memory | Misses both being put back together, which a woken guard would catch |
| Keep waking | Safe unless the guard is also frozen, and gives up the gain |
| **Keep the count in the length of the slot's file** | The file is sealed against shrinking, so the kernel never lets it go back. It catches a frozen guard's slot too, which waking did not |

The price is one `ftruncate` an effect. A guard that starts more than 4,096 between two wake-ups stops paying it, marks the
length as inexact, and is asked as before. Such a guard answers with its next effect, so it seldom needs waking. One case
is left, and was there under waking for every guard: busy, put back and frozen, all at once.

The count alone is not enough. A copy that is both made and put back while the entries are being written leaves the count right, so the guard
reads its entries back. And the agent must compare after its scan, not before.

## Measured
`agent/bench Rounds 250`: 250 processes that each run ten effects a second, 667 feeds a second, 10 s a row, from the feed's
sending to the report's arrival. Two runs of each commit in turn, on a shared 32-core virtual machine with a load average of 25 to 68, so the
CPU columns mean more than the times.

| | p50 (ms) | p99 (ms) | 250 guards (cores) | agent (cores) |
| --- | --- | --- | --- | --- |
| waking | 5.0, 2.5 | 17.1, 7.0 | 1.85, 2.80 | 0.34, 0.48 |
| scanning | 0.6, 0.5 | 5.4, 2.6 | 0.10, 0.10 | 0.19, 0.21 |
| and 500 tickets open in each guard | 0.7, 0.6 | 9.1, 3.7 | 0.15, 0.18 | 0.25, 0.26 |
| and 1,000 revokes in each feed | 4.5, 18.3 | 32, 380 | 0.15, 0.20 | 0.78, 0.75 |

A host uses a seventh to an eleventh of the CPU. The prototype took 1.1 ms to scan 250 slots of 500 tickets, so the agent keeps a
filter of each large slot's grants for as long as the slot's count stands still. The last row is 667,000 revokes a second against 125,000 open tickets.
The filter does not help there, and the agent's one thread is near its limit.

## What went
The budget for barring late guards early, the threads that shared the waking, and the log's spacing of rounds by the number of guards.
`Pace` keeps its two names for what is left: `roundSpacing` spaces the wake-ups of a guard that waits in `awaitPositionAfter`, as `Purger` does, and
`grace` bounds the wait for a busy guard.
