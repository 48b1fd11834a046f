# A growing heap made the tail

## The problem
At 4,000 processes nearly all receipts over 50 ms came in a few bursts ([stragglers.md](stragglers.md)). In them
acceptance and the reply were slow while gathering was not, so the cause was in the API's thread or the client.

A bulk load showed the same thing more plainly. For its first 30 s it ran at a third of its later speed, and the
leader's threads spent half of their time in the kernel: about 19 µs for each page fault. ZGC lets garbage fill most of
the maximum heap before it collects, and that was 8 GB. Every allocation was touching memory for the first time, and on
these virtual machines the hypervisor has to find each such page too.

## Options
Five log nodes and a driver on eight-core VMs, 667 revokes a second for 26 s after 10 s of warm-up, four components, at
23beb3b. The flags went to the nodes and the driver alike. One run each, in this order.

| heap | accepted, p99 | complete, p50 / p99 / worst 10 s p99 (ms) |
| --- | --- | --- |
| left alone | 29.6 | 15.7 / 58.3 / 113 |
| a soft limit of 768 MB | 10.6 | 11.4 / 18.9 / 22.2 |
| a minor collection every 2 s | 11.2 | 13.2 / 20.4 / 21.7 |
| 2 GB, touched at start | 9.7 | 11.7 / 17.8 / 19.1 |
| left alone, again | 50.1 | 11.9 / 99.3 / 200 |

## The choice
A log node sets its own soft limit, from the number of grants (`HeapGoal`). As a flag, a soft limit stops the JVM from
starting on a machine whose maximum heap is smaller. Touching the heap at start was a little better, but it takes seconds
from every restart and gigabytes from the demo. The drill and the benchmarks, whose live data varies widely, collect every 2 s.

## Wrong guess
That a collector without pauses needed no tuning for latency. Its log showed nothing, since the stalls were not collections.
