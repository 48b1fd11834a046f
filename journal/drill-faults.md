# Faults without a command channel

## The problem

A drill on 22 machines must inject the same faults as on one, and should not need a remote shell or a server
that runs what it is told. Splits must be silent, clock faults must move the kill timer, and neither may need
root or a setting in the product.

## Every part derives the schedule

`Plan` turns the workload and its seed into strikes with their victims, the same on every machine. The driver
announces only second 0 and who leads. One machine runs the same parts as many do, so CI covers the code that a large run uses.

Only `leader` and `follower` depend on the run. If each part asked at the moment of the fault, a slow one could
ask after the kill, learn of the new leader and kill that too. At first all asked 0.3 s early. They still
disagreed during elections, [often enough to void runs](fault-mixes.md), so now the driver alone asks.

## Splits

| option | for | against |
| --- | --- | --- |
| Packet filters or network namespaces | real TCP behaviour | need root, and cannot run in most CI |
| A proxy in front of each log node | one place for each node | cannot tell who is dialling, so victims cannot be kept together |
| **A proxy on the dialling side of each link** | one hop, and it knows both ends | every part must know the victims, which it does |

Only the last was built. A proxy is in the path only if the workload touches that link, so healthy runs measure
the product alone. It is kinder than a real network in one way: it delivers at once on healing, where TCP would
wait for its next resend.

## Clocks

A kill timer is set for a moment on the kernel's clock, up to a lease ahead. If the rate changed between setting
and firing, a clock that knew only its present rate would fire it at the wrong time, and the drill would invent
or hide a late effect. A host's skews are therefore all written before second 0, and `kernelNanosAt` inverts the
whole timeline. Log nodes have no kill timer, so theirs are added when the victim is known.

## What the first runs found

The first fault runs were on a machine at a load average of 70 to 180. In `small-faults`, the nodes answered
150,000 revoke requests with 200 for 15,304 revokes, while the client saw 575 accepted, and it had not recovered
37 s after the last new one. Its event loop had fallen behind, so healthy nodes looked silent, and it sent every
open call again and dropped the earlier answers. An open loop exposed this; a closed one would have slowed down
and passed. After the client's fix in f652624 the same workload completed all 15,304.

That run also showed the drill's warm-up to be wrong: it was 5 s by the clock, in which that machine managed
about 400 revokes. It now counts revokes, and takes up to four times as long to reach the count.

The first `box-storm` run, on a 125 GB machine that it shared with other work, ran that machine out of memory:
the kernel killed two log nodes, each of whose heaps had grown to 8.5 GB. All 40,020 receipts
completed, but the run was void for another reason: a part that had delivered its records and left, while slower
ones were still stopping, was taken for a crash. On one machine the nodes' heaps are now limited, and only a
part's failure status voids a run.
