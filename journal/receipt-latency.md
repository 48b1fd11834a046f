# Where a receipt's time goes

## The problem
The first run at full scale (4,000 processes, 100 million grants) had a p50 of 18.2 ms and a p99 of 51.9 ms.
The leader's stage timers, on a smaller run of the same fleet, split the median into commit 2.5 ms,
gathering 8.1 ms and seal 2.4 ms. So gathering was the stage to attack.

All runs here were on 22 eight-core VMs that share hardware with other tenants, about 1.8 ms apart through a
user-space tunnel. **Their speed drifted over the hour by more than most of the changes were worth**, so the
end-to-end column cannot rank the steps. The host-level measures can.

## What was tried, in order
| step | what the host showed | end to end, p50 / p99 in ms (40 s runs) |
| --- | --- | --- |
| start | The guards' threads took 42% of a host: 54 µs a wake-up, 68% of it in compiled Java. A C program that does only the futex and the store costs 9.5 µs | 15.7 / 71.8 (45 s, with hot revokes) |
| a loop that only acknowledges (dfa923b) | 12% of a host, about 15 µs a wake-up | 19.1 / 121.6, and 22.3 / 48.6 |
| scheduler hints: pinning, `SCHED_BATCH`, a 100 µs slice, a real-time agent | | p50 17.0 to 18.4 against 18.3 to 21.2 without. Repeated in turn under full load, 18.0 to 19.5 either way. Dropped |
| the log spaces rounds, not each agent (c9cc9ec) | | 18.5 / 34.8 |
| guards stagger their lease requests, and only the guard that must abort is poked (7404fa8) | A round with lease requests took 4 to 15 ms, 4 times a second on each host; one without, 1.6 to 4.4 ms. Afterwards there were none of the first kind | 19.8 / 66.8, and 25.8 / 43.1 |

## Did it help?
The finished code's full runs (p99 57 to 69 ms) were *slower* than that first one, so the first run's commit was run
again, back to back with the finished code on the same 22 machines: one 40 s run each, old first.

| | complete, p50 / p99 | accepted, p50 | cores in use under backlog |
| --- | --- | --- | --- |
| 5f39d86, which had given 18.2 / 51.9 two hours before | 93.6 / 381 ms | 7.9 ms | 95 to 117 |
| 1644495 | 28.6 / 50.2 ms | 7.8 ms | 57 to 62 |

The machines had slowed, and the old code saturated them. Each commit ran its own drill, whose components' warm-up had
also improved, so not all of the gain is the product's. The 50 ms target has not been shown on any machines.
The grace was compared only on one host (waking-guards.md), not at this size.

## Wrong guesses
- **That cutting the wake-up's CPU by two thirds would cut the latency.** It did not show. It also moved
  the lease path off the hot loop, so that path ran cold and interpreted, and a host's four lease rounds a
  second became its slowest. With 16 hosts, one of them was in such a round about half of the time.
- **That stragglers were waiting in the kernel's run queues.** No hint changed anything. They were waiting for
  the hypervisor: in one sample the two slowest hosts were the two that lost a fifth of their CPU time to
  other tenants. Their rounds took 3.8 and 4.7 ms at the median and 16 and 17 ms at p99, against 1.7 to 1.8
  and 3.4 to 6.0 ms on hosts that lost none. A receipt waits for the slowest of 16.
- **That the occasional 260 ms stall was ours** (snapshots were the suspect). A UDP echo running beside the
  drill saw a gap of 258 ms too, with no pause of CPU. One such stall is 0.6% of a 40 s run.

## What is left
Four round trips and two syncs are on the path: client, commit, feed and report, seal. Between 0.3 and 0.6% of
revokes meet an open effect and wait up to 300 ms for it, so the p99 is nearer the 99.5th percentile of the rest.

Three designs would take a stage away, and none was built:
- *Count an idle guard as acknowledged without waking it.* It is safe, and would remove the round. But the receipt
  would say "acknowledged" of a process that may be frozen or dead.
- *Answer before the seal commits.* It saves a quarter of the path, but the receipt could then change after an election.
- *Feed agents before the commit.* A revoke that never commits would have refused valid work as revoked.
