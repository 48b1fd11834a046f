# A window for the feed

## The problem
The first run of [the new pacing rule](one-pacing-rule.md) on separate machines was a disaster: with 4,000 agents and 40,000 guards the p99 was **2,080 ms**, and acceptance, which involves
no host, took 283 ms at the median. The code from before that rule (fdde6e0c) gave 1,403 ms on the same machines. So the change that [made receipts fast on 40 hosts](scanning-slots.md) had
made 4,000 eight times worse than 0.1.0's 176 ms, and nobody had looked.

The machines: five 8-core log nodes, and 16 for the hosts with 250 agents each, 3 ms apart through a user-space tunnel. 667 revokes a second, 2 million grants.

## Two causes
- **The followers overran their network.** Each sent 33,000 feeds a second whatever happened, where 0.1.0 sent 16,000. At half that rate the tunnel's two threads were already 80 to 88% busy.
  The queue there stood in front of Raft's packets.
- **The hedger's scan took 48% of the leader's core thread,** which was 97% busy. Its price of 2 µs a host was meant to be "many times the real cost". The real cost was 1 µs, nearly all of it cache misses on map keys.

## Options
Variants took turns every 6 s within one run. A figure is the median, over a turn, of the worst receipt in each 100 ms. Two figures are two turns.

| with the hedger's scan still running | ms |
| --- | --- |
| a fixed 30 µs a feed | 1,340 |
| 45 µs; 60 µs; 90 µs | 223, 227; 197; 215 |
| at most 128 feeds unanswered; 192; 320 | **141**; 171; 156, 224 |
| 128, and up to 64 hosts hedged | 167, 212 |

| without the scan | ms |
| --- | --- |
| 128 unanswered | 130, 127 |
| the same, and acknowledgements wait up to 100 ms for the next report | **109, 110** |
| with that wait: 96 unanswered; 192 | 126, 131; 109 |
| with that wait: a fixed 45 µs; 60 µs | 112, 110; 119, 115 |

The window of 128 stays. A well-chosen fixed price is as good here, but it is chosen for this tunnel, and a wrong one costs a factor of ten. The window finds the rate by itself, and fleets of 64 hosts a node never meet it.

Hedging is again limited to 64 hosts a follower. That is a switch by size, which we had wanted rid of, but above it hedging only cost.

**Holding acknowledgements back lost,** although it saved 20 ms and a third of the reports (ce7c204f). The simulator at once found a late roll call, and so did an agent's test. fc95cac8 removed it.

## Why 60 ms is missed
A feed and its report are two packets a host, and a follower's tunnel carries about 16,000 such pairs a second beside the renewals. A thousand hosts a follower therefore make a cycle of about 60 ms, and
a receipt waits for up to one cycle before its feed leaves, and for two commits. A tree of relays would take those packets off the followers. It was not built, so that comparison is still open.

## After
| one run each | complete, p50 / p99 (ms) |
| --- | --- |
| 4,000 agents, with acknowledgements held back | 106 / 298 |
| 4,000 agents, as it is now | 115 / 152 |
| 1,008 agents | 40 / 54 |
| 10,032 agents | No figure: the hosts had not all caught up within the 100 s before the start |
| `full-uneven` on 40 hosts: before the restructuring (fdde6e0c); after it (d4835414); with the window (fc95cac8) | 18.9 / 60.1; 18.3 / 55.8; 17.6 / 62.8 |

These machines were slower than those that gave 29 ms for `full-uneven`: acceptance alone took 7 ms at the median. A first run of fdde6e0c was lost, as I started the next one before it had ended.
