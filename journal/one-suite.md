# One suite for the main job, and a fleet benchmark that can see the target

## The problem
`box-storm`'s p99 rose from about 50 ms in 0.4.0 to seconds in 04dc6709, with 420 healthy components killed, and nobody saw it. The suite had no case with a crowd of real components,
none with 2,000 agents and none with regions. Its lines had no packets, lost work or kills. The drill's summary had one count of kills, whether or not a fault explained them.
One of three runs of 2,000 agents at the peak printed nothing, and in the others the hosts' own twelve threads were saturated, which no figure said.

## The suite
It keeps its nine cases and their lines, and gains `wide`, `regions` and `crowd`. Each benchmark says when its measured load ran, and the suite reads `/proc` once a second and keeps those
seconds. So set-up and warm-up are left out, and no benchmark needs code of its own for packets or for CPU by role. A drill already measures its roles, and reading a thousand processes
each second would disturb it, so the suite takes those from its summary.

The other way was a meter inside each benchmark and a new gauge in the drill. That would have changed the history's format, and could not measure an older release's drill.
The script became Python, since it now reads JSON and no longer only matches it. A case that fails no longer hides the later ones.

The 15 minutes for all cases are an estimate from their settings, which add up to about 14. The table gives each case's seconds.

## The fleet
- **A stall is a clock that does not answer.** An agent reads its clock at each step, so that needs no hook in the product. Blocking a shared thread would stall a hundred hosts at once,
  so the stalls are drawn beforehand and only those hosts get a thread of their own. At one stall an hour, that is about 22 of 2,000 in a run of 40 s. Their guards do not stall.
- **Hosts leave in the order of their numbers,** so the revoker knows how small a receipt may be without hearing from them. No host replaces them.
- **Sites** on one machine are those of `fenceline up --sites`, whose relays have two threads. With many hosts and no feeders, those relays will be the limit.
- **A real table does not fit.** Each agent has its own, so `wide` has a million grants for 2,000 agents. `bench size` shows a billion with a few agents.
- **Saturation counts the wait for a core too,** since a thread that is starved delays its hosts as much as one that is busy.
- **No result:** the script waited 10 s for hosts that print when their sampling ends, and `fleet-return` threw on an empty file. A part that died had the same effect. Which of these hit
  that run is not known. It now waits up to 90 s for a part that lives, and reports whatever it has, with the names of the missing parts.

## The drill
A kill belongs to a fault if the fault had hit that component, and was in force or lifted under a second before. That is the checker's meaning of healthy elsewhere, so a wrong clock
excuses no kill. The old count already had the warm-up's kills, and they are now shown apart.

## Figures
A quiet machine of 32 cores ran the suite in turn on 04dc6709's product and on c3da0a78, three times each. The times are those of
complete receipts in ms, as the median of the runs with their range. No run lost work, or had a wrong or missing answer.

| case | 04dc6709, p50 | p99 | c3da0a78, p50 | p99 | seconds |
| --- | --- | --- | --- | --- | --- |
| `lone` | 6.8 (5.8 to 7.0) | 11.5 (11.0 to 12.9) | 6.7 (6.1 to 7.1) | 10.7 (10.6 to 12.5) | 52 |
| `fleet` | 13.7 (12.1 to 15.5) | 25.5 (24.3 to 25.7) | 12.6 (11.9 to 15.3) | 23.9 (21.3 to 26.7) | 55 |
| `etcd`, beside them | 13.4 (13.0 to 14.9) | 22.4 (22.4 to 26.0) | 13.7 (13.1 to 14.1) | 23.0 (22.7 to 27.8) | 55 |

The mends changed nothing that these runs can show. With 200 hosts we are level with etcd, and the goal is half of its time.

`crowd` ran in the same way, on 04dc6709's product and on f230a415. Each run is given, since they differ so much. None lost work.

| commit | p50 | p99 | receipts over 1 s | healthy components killed | seconds |
| --- | --- | --- | --- | --- | --- |
| 04dc6709 | | | | | cut off at our limit of 210, with no result |
| f230a415 | 15.3 | 1,362 | 3.6% | 466 | 200 |
| 04dc6709 | 15.5 | 1,705 | 4.4% | 466 | 198 |
| f230a415 | 12.7 | 153 | 0 | 272 | 204 |
| 04dc6709 | 14.9 | 852 | 0.3% | 490 | 197 |
| f230a415 | 15.1 | 911 | 0.3% | 400 | 197 |

So the suite does show the slow tail that nobody had seen, and hundreds of kills, with 26 of 32 cores busy. Nothing has been done about
either yet. It still calls those runs `ok`, since it fails only on a wrong or missing answer. The case takes 200 s, where we had
estimated 170.

### The other default cases
These ran later, on 04dc6709's product and on the release's candidates, in turn. No run lost work in a guard, but for 1.6 ms in 04dc6709's `wide`.

| case | 04dc6709 | the log's cores | 0.6.0 | the log's cores |
| --- | --- | --- | --- | --- |
| `bursts` | 28.2 / 37, 26.5 / 38, 25.1 / 49 | 4.5 to 4.7 | 25.5 / 42, 25.6 / 40, 26.3 / 38 | 3.7 to 3.9 |
| `idle` | 17.0 / 26, 16.3 / 27, 17.1 / 29 | 2.3 to 2.4 | 16.6 / 22, 16.8 / 27, 16.8 / 28 | 1.6 to 1.7 |
| `regions` | 136 / 171, 136 / 162, 134 / 158 | 9.0 to 10.1 | 135 / 162, 261 / 2,305, 140 / 222 | 8.7 to 10.4 |
| `peak` | 6.5 / 13.5, 6.6 / 12.7, 6.2 / 12.2 | 6.0 to 6.4 | 5.3 / 12.5, 5.8 / 13.8, 6.7 / 21.7 | 6.9 to 7.5 |
| `wide` | 512 / 2,401 of those that came; two runs were cut off at our limit | 9.5 | 111 / 545, 94 / 724, 103 / 596 | 9.3 to 9.7 |

The second and third `regions` of 0.6.0 had 11.4 and 4.7 cores stolen, and no other had more than 0.7. `wide` failed for both builds, with the hosts' threads saturated. 04dc6709 never completed 20,715 revokes, and 89,398 grants were
not made. 0.6.0 completed every revoke, and [some grants were not made](bugs/storm-holds-up-new-grants.md). **At the peak with few hosts, the log uses about 15% more CPU than it did.** That was not traced.
