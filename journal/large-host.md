# A host with a billion grants

## The problem
The targets are that a new host serves in 10 s, that its agent needs 128 MB beside the table, that an upgrade loses no work, and that a
worker whose effects take 1 ms keeps 97% with the agent's CPU counted. None had been measured at this size. `LargeHostBench` runs real
agents and a worker as processes, under a fake log that has its table encoded beforehand. So it measures the receiving side alone. A quarter
of the grants have been revoked.

## Each step
These are single runs on four cores of a busy machine.

| | New host | Agent, idle | Agent, 667 feeds a second | A job's longest wait in an upgrade | in a restart with no standby |
| --- | --- | --- | --- | --- | --- |
| Before (6395aed9) | 10.0 s | 6.5% of a core | 13% | 367 to 438 ms | 3.4 s, and refused |
| Weigh each code once, and raise a cell from 0 by a short path | 8.5 s | 3.0% | 10% | 285 ms | |
| Copy words in bulk, in steps of 65,536 cells | 8.1 s | 2.3% | | 330 to 419 ms | 1 ms |
| Hand over with no recall | | | | 1 ms | 1 ms |

The agent had 104 to 113 MiB beside its table throughout.

Each commit ran `LargeHostBench 1000000000` three times, in turn, on eight cores of a quiet 32-core machine whose other cores ran two more
benchmarks. Its log is a fake. The agents are replaced under 10,000 revokes a second.

| | e7a649c2 | Now | Target |
| --- | --- | --- | --- |
| A new host serves | 11.2 to 13.6 s | 9.4, 10.4 and 10.4 s | 10 s, **missed in two runs** |
| The agent's memory beside a table of 1,089 MiB, at most | 110 MiB | 110 MiB | 128 MB |
| The longest job in an upgrade, of which none was refused | 353 to 625 ms | 1 ms, its own length | no lost work |
| The slowest report in that upgrade | 338 to 602 ms, for which no receipt waited | 130 to 218 ms | |
| A restart with no standby refuses jobs for | over 5 s | 0.3 to 0.6 s | |
| The agent's share of a core: with no revokes; at 667 feeds a second | 8 to 10%; 14 to 19% | 2.2%; 8 to 9% | |
| One worker's 1 ms effects, as a share of its and the agent's CPU: likewise | 90 to 91%; 83 to 86% | 96.3 to 96.6%; 89 to 92% | 97%, **missed** |

The last two rows leave out an agent's first 10 s, in which that share is 71 to 75%.

## The check of the table
An idle agent spent most of its time checking every cell once in 100 s, and the rest on the 1,200 turns of its loop a second that
this took. The bulk copy matters because the agent's options limit inlining, so each word was two calls. The same code runs before an
agent without a standby serves, which now takes about as long as the guards' leases last.

## The upgrade
A killed agent cost its host's jobs 2 ms, and one that stopped in order 400, because it recalled their leases first. That spares the
receipts a wait if no agent follows. With a standby that the log has admitted, one does follow, so the agent now just steps aside. If the
standby turns out to be frozen, the agent takes the directory back after 0.7 s, and stops in order.

The price is that all receipts wait for the standby, where they did not wait before. That took 271 ms, of which about 100 went on loading
classes and 40 on checking 20 million cells. With a rehearsal and 2 million cells it took 134 to 242 ms. Keeping the standby's connections
open would save a handshake more, and was not built.

## What is missed
One worker cannot keep 97% in a storm. The guard costs it about 1%, but a feed costs the agent about 100 µs, of which 40% is the kernel's
waking, receiving and sending. At 667 feeds a second, that part alone is over 3% of a core. The agent's cost does not grow with the work,
so by arithmetic a host with five busy cores keeps 97%.
