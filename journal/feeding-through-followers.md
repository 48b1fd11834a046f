# Who feeds forty hosts

## The problem
With scanning and gathering, a revoke between bursts took 7 ms on 8 hosts and 12.7 ms on 40. Acceptance, which involves no host, rose from 3.2 to 5.3 ms too.
The leader's machine was sending 96,000 TCP segments a second, counting those of the one-threaded tunnel that carries these VMs' traffic, and a follower's 8,000.
So the log's own packets were queuing behind 40 feeds and 40 reports for nearly every revoke.

## Options
Five eight-core nodes, 400 components on 40 hosts, about 550 revokes a second and a burst of 900 every 2.3 s. The rows of each table took turns every 0.9 s in one
60 s run. Times are ms, for the 5,500 revokes of each row that were not in a burst.

| the leader feeds | accepted, p50 | complete, p50 / p90 / p99 |
| --- | --- | --- |
| rounds spaced by 30 µs a feed; two feeds unanswered | 5.1 | 12.0 / 14.9 / 18.1 |
| the same, one unanswered | 4.3 | 10.9 / 13.6 / 18.2 |
| 60 µs; two | 4.5 | 11.0 / 13.8 / 17.5 |
| 60 µs; one | 4.4 | 11.4 / 14.1 / 20.7 |
| 100 µs; two | 3.7 | 10.6 / 13.1 / 18.0 |

| the followers feed, and hear of each commit at once | accepted, p50 | complete, p50 / p90 / p99 |
| --- | --- | --- |
| 30 µs; two; reports passed on 0.3 ms apart | 3.4 | **9.4 / 11.6 / 15.2** |
| the same, one unanswered | 3.4 | 9.9 / 12.1 / 17.4 |
| 100 µs; two | 3.4 | 9.4 / 11.6 / 15.7 |
| 100 µs; two; reports passed on at once | 3.5 | 9.4 / 11.8 / 16.9 |
| 200 µs; two | 3.4 | 10.0 / 11.9 / 16.3 |

Over the whole runs, bursts included, the p99 was 33.7 and 26.8 ms, and the log's CPU 3.0 and 4.7 cores. With 16 hosts the two ways tie: 7.8 / 9.7 / 14.1 from the leader,
and 8.0 / 9.8 / 14.4 from the followers.

## The choice
Followers feed any fleet of more than 16 hosts, where it used to be 64. Spacing only trades a queue for a wait. To save some of the CPU, only the commit
of a revoke is announced at once, and only to a fleet that is fed so.

The price is that receipts now depend on every follower, which [hedging](receipt-tail.md) has to make up for. The crossing point belongs to this network: where a packet
costs less against a round trip it lies higher, and the followers' way then costs up to one round trip too much.

## Wrong guess
That waking guards was the only reason to space rounds, and that feeds could go out at once when it went.
