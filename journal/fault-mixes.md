# Random fault mixes

Each mix is `drill generate --seed S`, run whole on one eight-core virtual machine that did nothing else.
The machines differed by several times in speed. No seed, workload or limit was changed after a failure.

## Every batch

| commit | seeds | held | broken | void |
| --- | --- | --- | --- | --- |
| before 7a74250 | 66 fresh: 9022-9043, 9122-9143, 9222-9243 | exact counts not kept | [false times](host-witnesses.md) in at least nine; incomplete receipts in 9037 and 9141 | about a fifth by ports; faults not applied in four |
| 1f15bc0, before a rebase | 35 earlier seeds, most of which had failed | 33 | 1: 9037 | 1: 9236 |
| 16c53fb | 9236 twelve times, with the Raft library's log on | 12 | 0 | 0 |
| 16c53fb | 9037 six times with the optimising compiler | 5 | 1 | 0 |
| 16c53fb | 9037 six times without it | 6 | 0 | 0 |
| e659359 | 9236 and 9037, six times each | 12 | 0 | 0 |
| e659359 | 45 fresh, from 710001 to 710047; the batch was then ended for the next fix | 44 | 1: 710011 | 0 |
| 98d533a | 710011 three times, 9236 and 9037 | 5 | 0 | 0 |
| 98d533a | 55 fresh: 820001-820055 | 53 | 2: 820019, 820044 | 0 |
| 98d533a | 24 fresh, with both compilers: 930001-930024 | 24 | 0 | 0 |
| bb6b8e2 | 820019 twelve times | 12 | 0 | 0 |
| da6f5ae | 820044, once | 1 | 0 | 0 |
| da6f5ae to eb1b2b4, on eight cores of a shared machine | 13 fresh: 1100001-1100013 | 13 | 0 | 0 |

## What they found in the product

**A follower could be stuck for good (9236).** Three of five nodes came back together and needed a snapshot.
The leader was paused a second later. The next leader's heartbeats flowed for 90 s, and nothing was ever committed.
The guesses were a dead connection, a hole in the new leader's log, and the library's retry of an install; all
were wrong. Twelve reruns all held, but two had a `ConcurrentModificationException` in the library's log, which is
normally off. JRaft 1.4.1 throws it when it resumes an install whose leftover files the new snapshot lacks. It
then counts that install as running, and refuses all others. One such follower only costs redundancy, and so
the run holds. That all three were stuck this way in the failed run is inferred, since its log was off.

Resuming is now off (5d6588c). It had been on so that a follower would reuse its own files, and the same log
showed that this failed for every file in a subdirectory. Any other exception from an install stops the node.
The new case in `SnapshotTest` times out without the change.

**Two wrong hosts outvoted the only right clock (710011).** The two running log nodes were about 1.05 s and 0.15 s
slow, so their interval was wide. Two hosts were both about 0.4 s slow for a moment, fell within it, and so
confirmed it. 124 receipts had times up to about 0.15 s early. The documented condition did not cover that case,
but the truth was there to be had. A wide interval of the nodes is now confirmed by nobody (98d533a).

**Closing an HTTP/2 connection took quadratic time** (9037, first batch), and blocked a node for 6 s.

## What they found in the drill

- **Ports.** Six copies of one search assumed that outgoing connections start at port 32768. On these machines they
  start at 16384. `FreePorts` reads the range.
- **Faults not applied.** The guess was that no leader could be found. The records showed more: each part asked
  for itself, and during an election the answers differed, so a fault hit two nodes or none. Two could
  have meant losing more disks than the workload says. The driver now asks, and tells all.
- **No effect to freeze in,** when the log stays down to the end. The victim is now paused in the last second.
- **The checker** merged the victims of one `pause_in_effect`, though each freezes at its own time. It now takes each alone.
- **One component, listed twice (820019).** An agent lost its disk, so its nine components stood in the registry under two
  tables, and a split then let both leases expire. The history kept sets of components, and the checker found 27 of
  36. The history now counts the repeats (bb6b8e2).

## Too few cores (9037)

This seed restarts all five nodes, and failed on the slowest machines with revokes still open 30 s after the end.
The log was working through them at a few hundred a second, with a load of 30 to 60 on eight cores. The nodes'
compilers alone took three cores, and a restart took up to 26 s.

| log nodes and agents | median receipt in seconds 1 to 3, before any fault on the log | held |
| --- | --- | --- |
| both compilers, six machines | 34 to 2,864 ms | 5 of 6 |
| the quick compiler alone, six others | 11 to 215 ms | 6 of 6 |

One machine with fewer than four cores a node now uses the quick compiler (e659359). That makes the test's
conditions easier, so a batch with both compilers is listed too. The product was not changed: on a machine
that overloaded it stays safe, and is slow to recover.

## What a mix can still break

The generator keeps to the assumptions of the deadline: legal clock rates, and a minority of disks lost. It can
make every clock wrong in the same direction, as 820044 did: all five nodes ran at rate 0.9 for 5.5 s, and all three hosts
for 3.8 s. The checker found 626 receipts with false times, and 13 effects after the printed last stale moment. That
[was mended in the product](host-witnesses.md#when-every-clock-is-wrong), and the generator and the checker were left as they are.
Only clocks that go wrong in step can still give false times.

## Three clean batches

| commit | seeds | where | held |
| --- | --- | --- | --- |
| eb1b2b4 | 1200000 to 1200015 | an eight-core VM each | 16 of 16 |
| e6f9585 | 1300000 to 1300049 | the same | 50 of 50 |
| f2e47c7 | 1400000 to 1400049 | four at a time on 32 cores | 50 of 50 |
| fea38ed | 1500000 to 1500031 | the same | 32 of 32 |

## The simulator, on the same machines

| commit | seeds | failed |
| --- | --- | --- |
| 16c53fb | 0 to 100,007 | none |
| 98d533a | 100,008 to 200,015 | 142902 |
| 2f3d38f | the same again | none |
| da6f5ae and e4ae8b5 | 300,000 to 315,999 | none |
| eb1b2b4 | 30,000, in six runs from 300,000 | none |
| e6f9585 | 500,000 to 599,999 | 537317 |
| f2e47c7 | 600,000 to 699,999 | none |
| 17b3e69 | 31,400 from 71,000,000 | 71029096 |
| 081eb45 | 81,400 from the same | 71079874 |
| fea38ed | 100,000 from the same | none |

In 142902 a guard had more than 128 tickets open. A real slot then grows, but the simulator's did not, and the
guard wrote past its end. The fake is now larger; the product was not changed.

In 537317 a receipt stayed open for 6.1 s. Two tables shared a host's name, so the log evicted one while its agent was down. The
agent came back and enrolled its guard anew, with a stale effect still showing, and reported that effect as holding revokes from
before the new membership. Those receipts do not list the new member, and the old one's lease was already out. The leader
now ignores what a member holds from before it joined (f2e47c7).

In 71029096 the judge called a receipt false that was true. A guard was held up at the start of a check, a revoke arrived, and the guard then read
the table, acknowledged the revoke and refused the job. The simulator noted what a guard could see only before each call. The first repair (081eb45) read the guard's slot
when the call returned. Its second reader showed that this trusted a write by the agent, and 71079874 failed on it: that guard was held up a second time and never returned.
The simulator now credits what the slot gains between a resumption and the next time that anything else runs. The product was not changed.
