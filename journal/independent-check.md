# The independent check

## The problem
The drill, its checker and the simulator were written beside the product, and can share its blind
spots. So the promises were listed again from the docs ([the list](../docs/promises.md)), and checked
by a recorder and judge, `audit/`, whose author had written none of the rest and did not read those three.

## Timing an effect
| option | flaw |
| --- | --- |
| The component writes down the time | Its clock is one of the things under test |
| A sink times each arrival | Bytes on the wire are not promised, so a slow network gives false alarms |
| **The component fetches a stamp from the sink, and echoes it inside its permit** | It proves only that the effect was open after the stamp, so it reads up to a round trip early |

The first two were weighed on paper. With the third, one monotonic clock times everything, and a late
echo can never convict. For receiver-enforced effects the sink is the receiver, and the time is exact.
Some effects ignore their abort on purpose, so that stale work runs right up to its deadline.

## Linearizability without a search
Receipt ids already claim an order for the revokes, and an epoch pins a read between two of them. Each
call gets the earliest position that real time allows, in one pass. That judges 300,000 calls across all
keys at once, where a general search would take each key apart and miss app and patient revokes.

## Does the judge see anything?
`audit/doctor.py` plants 21 faults in a clean record, one at a time, and all are caught.
For a real leak, I wrote ten-second-old cells over one running host's table, which the assumptions rule
out (38bb8d6, 40 s). The judge found three effects up to 0.38 s after their receipts, all on that host.

`audit/check` was in `bin/test` for a few minutes. On a machine with a load above 100 it was not
reliable: one planted fault was placed too late to count, which is fixed, and with three copies at once,
two had one *recovers* finding each. I did not keep those two records; the third showed everything stalled for 47 s.

## The runs
Five log nodes, four hosts with six component processes each, and the recorder, each on a virtual
machine of its own with 4 cores. 667 revoke requests a second were offered, to every node.

| run | commit | revokes | grants and lookups answered | effects | latest stale effect after acceptance | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 13c64b7 | 135,996 | 211,555 | 519,594 | 3.44 s | 0 |
| 2 | fcb0e4e | 149,703 | 232,947 | 488,052 | 3.44 s | 0 |
| 3 | c2b7f78 | 148,132 | 212,335 | 500,920 | 3.42 s | 0 |
| 4 | e99d6e2 | 136,040 | 103,291 | 471,907 | 3.43 s | 0 |
| 5 | 1d2d2f1 | 163,348 | 125,060 | 344,204 | 3.42 s | 0 |
| 6 | 2109fa9 | 88,447 | 67,450 | 308,117 | 3.42 s | 0 |

| run | faults |
| --- | --- |
| 1 | Power lost on all log nodes, twice; leader killed, paused and clock-stepped; a node rolled back, another emptied; slow disks; agents killed and paused; components killed and paused; a host frozen, delayed, clock-stepped and powered off |
| 2 | Power lost on all log nodes while compacting on slow disks, and again with one rolled back and one emptied; leader rolled back, emptied and often paused; all log nodes paused, then on a bad network; two clocks stepped; a whole table put back; all agents killed; all hosts frozen |
| 3 | Twelve splits: minorities with their hosts, one-way in each direction, a bridge, three ways, all hosts cut off; a node rolled back as it changed sides; power lost on all log nodes, each alone |
| 4 | All log nodes' clocks stepped back, and all killed meanwhile; all hosts' clocks stepped; backups under load; all agents killed three times; components paused in bursts; two very slow disks; a host 2.5 s late; a one-way split; power lost on all hosts; leader emptied |
| 5 | Power lost on all log nodes on slow disks, with one then rolled back, and later on all log nodes and hosts together; four splits, two of them one-way; leader paused, rolled back and killed; a node emptied; three nodes' clocks and a host's stepped; agents and components killed and paused; a host frozen, another delayed; a whole table put back |
| 6 | A short run at 682 revokes a second, with no splits: power lost on all log nodes; leader paused, rolled back and killed; agents paused and killed; components paused and killed; a host clock-stepped, and its files removed |

In each run about 600 full receipts were verified offline, and 420 to 760 checkpoints were checked
against the last. After all log nodes lost power, revokes were accepted again in 9 to 12 s, of which
the machines were down for 1 to 3 s.

The recorder was too slow in runs 1 to 3, and did not work off an outage's backlog: run 3 took 283 s
over a load of 220 s. It now sends half as many grants and lookups. Run 4 then averaged 681 revokes a
second, but run 5 only 557, with 790 to 1,000 while it caught up. Its effects were slower too, which points at
the recorder's machine; I did not establish that.

## Faults found
The runs found no violation. These three came from reading, and the first two were then shown by a failing test.

| fault | fix | test |
| --- | --- | --- |
| A backup under load copied the rows, cells and history at three moments. Replay evens that out for a snapshot, but a restore has none: the history came back 52 revokes ahead, and would skip the new cluster's first events | All three are taken as of one entry | `BackupTest` |
| A restarted follower served as soon as it heard from the leader, and until it had replayed the log it accepted withdrawn tokens | It first applies a marker that it has put in the log | `WithdrawalTest` |
| An old cell, put back while no agent ran, was never noticed | The header holds the cells' sum, and an agent checks it before its first lease | `DamageIT`, `TableTest` |

Run 4 also showed agents asking "was it restored from a backup?" of nodes that were only replaying. They now name both causes.

My first fix for withdrawals also made followers catch up after every election. On a machine with a load
of 50 to 127, `FailoverIT` then failed two runs of three, with stalls of 1.3 to 2.6 s against 0.9 to
1.9 s without it. I could not tell that from noise, so now only a start or 2 s without a leader counts.

## Judged, and left
- **Old cells or slots put back under a running agent.** Checking faster does not help, since the revoke's
  deadline has usually passed already. Only a proof on every read would. Whoever can do it can forge a
  cell as well, so it is now a stated assumption.
- **A bad network between the log nodes stops the log.** With 60 to 180 ms of delay each way, 4% loss and
  20% reordering on all five, nothing was accepted for the whole 14 s. The election timeout is a fixed
  400 ms. Stale work was refused throughout.
- **A Kafka producer can deliver late.** Kafka has no time limit that a sender could rely on.
- **A withdrawn host** can still connect to a node that is replaying, which feeds it only what came before the withdrawal.
  The leader now checks the credential of whatever is passed on, so it gets no lease and reports nothing.

## Read, and found to match
The start gate and log store against Raft's rules; RocksDB's checkpoints, range deletes and
`deleteFilesInRanges`, which could uncover old entries but for the newer tombstone written just before
it; `timer_create` and `flock`; the two fences between slot and table; PostgreSQL's idle timeout; the
consumer's seeks and commits. That was from knowledge of those libraries, and not line by line against
their source.

## Not checked here
Clock rates, which these machines cannot change; a fleet of 4,000; membership changes, the archive and
the integrations under faults. A power loss here drops unsynced writes, but tears no block. A refusal
for an expired lease is never held against the product, except that all hosts must work again at the end.
