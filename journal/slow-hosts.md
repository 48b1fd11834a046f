# Naming a slow host, and setting it aside

## The problem
One host that is 450 ms away each way keeps its lease, and makes every receipt take 0.9 s. The status said `leased`, and no alert fired. The only remedy on the log's side was to
withdraw its credential.

## Who is slow
| Option | Verdict |
| --- | --- |
| Alert on `gather_last_host_share` | Some host is always last, even by a millisecond, and it does not say by how much. |
| Time every host's reports | That is work for each host in each round, which the leader is being rid of. |
| A fixed limit on a host's time | A leader that is overloaded would blame the whole fleet. |
| **In the ten rounds a second that are traced anyway, note who stops 250 ms after half of the fleet** | Built. A healthy round costs one comparison for each host. |

A host is named if it was late in most of the last 100 traced rounds of the last minute, over at least 5 s. That span is longer than a fence wait, so one pause or crash names nobody. The limit of
250 ms is well above the 70 ms between regions, and is otherwise a guess. A fleet of one host has nobody to compare with, and a log with no revokes names nobody. A host that is silent for 5 s in
every 18 is late in under half of the rounds, and is left to the alerts on leases.

The verdict goes into the host's trouble, which the status, the console and the page for hosts in trouble already show. One gauge with the host's name lets an alert name it too.

## Setting it aside
It is a setting, so it needs no new entry, every release can apply it, and it survives a change of leader. The leader drops that host's renewals, as it does for a table that is behind. There is no
new safety rule: a lease that is not given cannot break one.

The leader also drops its joins. A fenced host leaves the registry after five minutes, its agent would join again, and receipts wait for a new table as if it had a lease. So the list of hosts that are
set aside is in the status by itself, and not in the hosts' rows, which go away.

Nothing does this automatically. A rule that fences the slowest host would fence the next one too, and in a region's bad minute it would stop valid work to hasten receipts.
