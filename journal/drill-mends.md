# Mending the drill before measuring a wide fleet

## The problem
The first run on 240 hosts gave a p99 of 385 ms, and some of that was the drill's own.

| what was wrong | how we knew |
| --- | --- |
| The driver sent jobs over the link that its revokes use | With hedging off, acceptance took 32 ms at 27,000 jobs a second and 14 ms at 1,000. Each host sends a tally every 10 ms, and gets jobs and notices as often: by arithmetic, up to 60,000 messages a second for 200 hosts |
| Parts collected garbage without pause | A soft limit of 96 MB made ZGC collect at 54 MB, and a host part keeps 38 to 56. It collected 28 to 822 times in a run |
| Roll calls were fetched one at a time, and never in the warm-up | The first fetch took 0.7 to 1.3 s, and the drill then heard the next ones up to 1.9 s late |
| Components ran without interception | So no figure described the guard that users get |

Release 0.2.0 gets the same mends from [drill-mends-0.2.0.patch](drill-mends-0.2.0.patch), so that none counts as a gain. The patch also adds
the property `fenceline.noHedging` for its log nodes. That release has no write gate, so its components have interception alone.

## Keeping jobs away from revokes
| option | |
| --- | --- |
| Each host makes its own jobs | Not built. The picks `queued` and `exposed`, new grants and jobs that move between hosts all need one queue |
| A further part sends the revokes | Not built. Receipts would be timed on another clock than the reference, so the checker would lose precision where it matters most. The picks would still cross the busy link, and might arrive late |
| **A dispatcher between the driver and the hosts** | Built. It holds no state but its connections. Each end flushes their one link every 5 ms, so the driver has about 400 packets of jobs a second, whatever the fleet |

The history and the summary are as they were. Pings still go straight to the driver, 1,000 a second for 200 hosts, since a detour would widen the clocks' error.
The price is up to 15 ms more from a tally to its jobs, which a host's stock of 60 ms covers. The driver needs no option: it sends a host's jobs the way its last tally came.
What the dispatcher gains can be seen only on separate machines, and was not measured by itself.

## The others
- **Heaps.** Parts on many machines had no limit at all, and on one machine too low a one. Both now read `bin/drill-part.options`. With 20 components and `full-wide`'s revokes,
  a host part collected 6 or 7 times in three minutes and held 205 to 280 MB. Its agent held 88 MB, and each component 47 (about 35 without interception).
  With a table of 400 MB that makes 1.8 GB a host. That was one run of 3 million grants on a busy machine.
- **Roll calls.** Where one ends is known only when it has come, so overlapping means guessing. The drill asks for the start of every gap, as before, and every 400 ms for the newest
  revoke too. That is at most twice the requests. Asking only by the timer would hear a short roll call one period late.
- **The gate.** A component's commit goes through the gate under its permit. Only its news for the drill, such as a lost lease, is exempt. Declaring the socket would have exempted both.
- **A stopping component.** `small-rollout` then failed once on a busy machine, with two valid jobs refused. Each was taken just after its host's agent had stopped for good, so the guard waited for
  a next agent, and truthfully refused after 2.37 s. The component gave its last job 2 s, and had always closed its guard first, by a margin of a third of a second. It now hands back a job that has no permit after 0.5 s.
  Such a job went back to the queue before too. Whether interception or the load used up the margin is not known.
- **The end of a run.** The audit makes eight requests at once, not four, and records travel compressed. Loading the grants is the log's own speed, and stays the longest step.

## A collapse on one machine
The plan was real nodes behind proxies that charge for each packet. By arithmetic that is 75,000 packets a second through Java proxies, judged against a threshold of 10 ms, on a machine that other tests share.
It would have measured the machine. The simulator runs the real feeding code on its own clock, so `PacketLimitTest` limits the packets there.
Raft's messages wait behind that queue, but are not charged for, and no CPU is modelled.

Five nodes, 240 hosts, 667 revokes a second for 2 s, hops of up to 3 ms, one seed. Times are ms, p50 / p99.

| packets a second for each log node | hedged: accepted | complete | hedger off: accepted | complete |
| --- | --- | --- | --- | --- |
| 1,000,000 | 4 / 8 | 18 / 23 | 4 / 8 | 19 / 23 |
| 60,000 | 109 / 172 | 272 / 343 | 5 / 8 | 21 / 26 |
| **40,000**, which the test uses | 138 / 221 | 352 / 561 | 6 / 9 | 30 / 35 |
| 30,000 | 250 / 400 | 866 / 1,141 | 34 / 73 | 437 / 661 |
| 20,000 | 506 / 1,005 | 2,174 / 2,542 | 323 / 505 | 1,157 / 1,695 |

That is the shape of the real runs, where hedging took the median from 49 to 432 ms. It also shows that the old window did not protect a link much narrower than its fixed price assumed.
Feeding from two parents (a4cf5965) gives 5 / 9 and 25 / 31 at 40,000. With one follower's paths to the hosts stalled for 250 ms, its slowest receipt takes 46 ms, against 571 with the hedger.

## Feeders in the drill
A fault on a feeder names no component. So the checker excuses none: each must stay in every receipt, and counts as healthy throughout. A split of the log is also applied, and recorded, by each feeder's part,
since a host behind a feeder is not silent until that link is cut too. `generate --feeders` adds its faults after all other draws, so each seed's mix is what it was.
