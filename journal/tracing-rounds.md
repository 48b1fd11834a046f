# A trace that is always on

## The problem
A burst on 103 healthy hosts took 730 ms, and a lost region's receipts 7 to 12 s, and nothing that a node kept could say
why. The stages' timers are of all revokes together. The [one earlier trace](traced-rounds.md) was a temporary patch.

## Options
| option | verdict |
| --- | --- |
| Stamp every report with its times | On paper: work for each host in each round, which the summaries exist to end |
| Count reports as they reach the leader | On paper: it ties the trace to the reports' format, which was changing |
| **Sample ten revokes a second, and look at the hosts' states** | Chosen |

A traced revoke looks at the hosts that it still awaits, at gaps of a sixteenth of its age. That is about 80 looks at a
shrinking list for a round of 200 ms, and an error of 6%. Any stall of 100 ms in a storm has a traced revoke in it. The
cost was not measured by itself. Followers start traces too, so a new leader explains the revokes that it inherits.

## What it showed
- Between 56 machines, the gathering took 176 to 249 ms of a median of 212 to 222. Half of the hosts had stopped after 31
  to 37 ms, and 90% after 74 to 85.
- A lost region's slowest receipts were [sealed in time](bugs/lost-region-delays-receipts.md), and delivered late.

## Limits
- The burst of 730 ms has not come again, so it is still unexplained.
- The line names the leader and the last host, but not that host's parent. `gather_last_host_share` has the parents.
- `reply` ends when the receipt is built, and so leaves out the confirming of an old call's token, and the client.
- A stall before the API has read the request is in no phase.

## A mistake
The first version read the exact time on every node. That made followers count as stamping, and they probed their peers
five times as often. A profile of a quiet log showed it.
