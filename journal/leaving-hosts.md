# Hosts that leave, and upgrades with no flag day

## The problem
An agent that was stopped before its components held every receipt for 4.2 s, as a crash does. A hand-over to a
[standby](agent-restart.md) held them all for 0.28 s, which on 16 hosts in three minutes is 2.5% of receipts. And an agent that gets SIGTERM
cannot know whether another will follow.

## Giving the lease back
Only the chosen design was built.

| option | |
| --- | --- |
| Stop leasing, and report until every guard's lease is out | No new rule, but a restart refuses jobs and aborts long effects |
| Ask each guard to release | One frozen guard delays it by a lease, and at 1% paused nearly every host of 250 has one |
| Start a second table, and move the guards across | No job waits, but each guard needs two live slots, and each upgrade fetches the whole table |
| Make the hand-over quicker | Still holds every receipt, and does nothing for a host that leaves |
| **Recall the leases in the table, scan, and leave the registry** | The same argument as for a revoke. One path serves a departure, a restart and an upgrade |

The wait moves from every receipt in the cluster to the jobs of one host, which wait for the next agent and are not refused. The other cost is
that a receipt from between two agents does not list that host's components, none of which can act then, and that they come back under new numbers.

## What I got wrong
- I first stopped renewing during a recall. That took the drain out of the 3 s for which jobs can wait. Now guards get leases that
  are recalled from the start, which keep open effects going and start nothing.
- I held back every new effect. A commit or a query inside `guard.run` begins one of its own, so it waited for the next agent while the agent
  waited for it. A thread that is inside an effect may now go on, since its slot is never empty in between.
- The simulator missed a guard that looks for the recall only before it shows its tickets, in 20,000 seeds. It stopped the agent only after the worker's pause had
  ended, and had no pause between that look and the showing. It now catches that within 400.

An effect that outlasts the agent's 5.4 s is not aborted, so a host with a long export falls back to the old hand-over.

## A busy host still held every receipt
`small-scale-down` stops two hosts of 100 busy components in order, and receipts waited 4.3 s. The agent's phases, printed, showed one host leaving after 1.5 s and the other giving up at 5.4 s with a guard
undrained. That component's last job had outlasted its 2 s, so it had closed its guard and exited inside the effect. Its lease had been renewed until then, and was out at 6.4 s.
The 5.4 s allowed for an effect that was frozen when the stop began, and not for one that ended later. Earlier runs had effects of a millisecond, and so never met this.

The agent's patience now runs from the last component's end, for 25 s in all. Waiting 25 s always would be simpler, but an upgrade beside a long export would then take that long, and hold up the host's jobs again at each try.

With real processes, no receipt waits for a lease. All of a run's processes shared ten cores, at load averages of about 90 to 210.

| workload | slowest receipt in each run, ms | valid jobs refused |
| --- | --- | --- |
| `small-scale-down`: two hosts of 100 stop at once | 1,198; 1,695; 985 | 0 |
| `small-replace`: four hosts of 20 are replaced in turn, then upgraded | 917; 633; 605 | 0 |

In the first two runs, the slow receipts of `small-scale-down` are all in the two seconds in which 200 JVMs exit, and acceptance is nearly as slow
then, so those wait for cores. While the agents waited out their components' leases, the slowest took 120 and 277 ms.

An *upgrade* beside long effects is not free. A try fails if any effect outlasts its second, which is nearly certain with
20 busy components and a p99 of 2 s. The agent then hands over as after a crash, and all receipts wait up to about 0.25 s
for the standby. Longer tries would hold that host's jobs for seconds instead, so I did not build them.

In a black-box upgrade from 0.2.0, whose effects are long too, both old agents took 5.8 s from SIGTERM to their exit. With a
standby's start, that would explain a hand-over 7.4 s after its launch, though the record of that run is gone. The plan now
sends SIGTERM in a step of its own, from which the judge counts.

## Measured
`small-rollout` upgrades four agents and then replaces four hosts in 20 s of the storm. In three runs no valid job was refused, and the slowest receipt took 165, 190 and
451 ms. `small-storm`, in turn with the last two, gave 233 and 170 ms. The machine's load average was 38 to 136 on 32 cores, so these show that
no receipt waited for a lease or a new agent, and say nothing of the p99.

On ten real machines `medium-rollout` kept every promise, but its p99 was 146 ms against about 15 for the storm. No receipt waited for a lease: the agent was starved. A host that is replaced
stops and starts a hundred JVMs at once, and the agent ran at their priority. A standby's start, and a full collection as it loaded its last classes, did the same on a smaller scale.
The agent now takes nice -20, and has that collection before it serves. With two hosts of 100 components, each pinned to four cores, one run each at load averages of 91 and 58:

| time from acceptance to completion, p99 of the worst second (ms) | before | after |
| --- | --- | --- |
| an upgrade | 141 | 26 |
| a host stops | 589 | 32 |
| it starts again | 2,291 | 27 |
| request to completion, p99 of the whole run | 1,854 | 24 |

## The cluster's version
A node writes only its own release's entries, so the first that it proposes ends every older node. Having it write the old ones until all are new would be a
second path through requests, seals and roll calls. Instead a newer node does not lead while an older one can. It also passes no report or call to an older leader, which would
take "blocked" for "acknowledged" and ignore fields that it does not know. The one exception is the call that tells it that it has caught up, without
which it never became ready.

Agents of two slot formats share a directory under different names, with a table each. The log already allowed a host two generations.

One run from 0e5b84c, with three nodes on a loaded machine, always upgrading the leader next, then the agent and the guard side by side: 638 revokes
all completed, and none of 6,557 jobs was refused. A new node won the second election and handed the lead to the last old one, which stalled revokes for
0.37 s. When that one stopped they stalled for 1.21 s, since it still counted as reachable.
