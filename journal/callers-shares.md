# Callers' shares

## The problem
A stress test showed three ways in which one token, within the stated limits, harmed the others. One that kept 20,000 single revokes open held up everyone's grants for 11 s. One with 48 summaries
open made another's proof take 9 to 12 s. One named a million apps in 26 s, after which nobody could name another.

The code had three rules for sharing and two places with none. Memory went by "less than is free". Open requests had a quarter more for tokens that held under a sixteenth. Grants were refused
outright while anyone's revokes queued. The threads for reads and the leader's queues were first come, first served, and the leader did not know who was calling.

## The choice
The rule for memory became the only one (`Shares`): a caller gets more only while it holds less than is free. It needs no count of callers, no timer and no setting, and k greedy callers leave one
part in k + 1 free. It now covers bytes, each kind's open requests, threads, places in the leader's queues, and the leader's two reserves for small requests. Each total is twice what a lone caller had
before, so a lone caller sees no change. Where work waits, `FairQueue` serves the caller that has been charged least: in weight at the leader, and in measured time on the threads.

| Option | Why not |
| --- | --- |
| Only a fair queue before the two threads | A summary takes over a second and cannot be stopped, so a proof would still wait for one. A free thread is needed. Not built. |
| Cutting summaries into steps | It mends one endpoint. Searches, lists and the next slow read would each need the same. Not built. |
| No priority for revokes at the API | Simpler, but the promise says that they come first. A token now keeps a sixteenth of its grants and searches while they queue, which is the rule that bulk revokes already had. |
| A fixed rate of new apps | The leader keeps the count in memory, so ten changes of leader would allow ten bursts. A tenth of what is left cannot reach the end that way, and needs no change of format. |
| Freeing an app's number | Cells only rise, and patients' rows name apps by number. It needs a change of format and a model, and is not built. |

The history's limit on waiters was equal to one token's limit on waits, so it was doubled.

A 429 with a hint makes the Java client retry for 30 s. Refused grants would then fill its queue of 60,000 calls, and it would refuse that caller's revokes. So the refusals that last (new apps, full disks)
carry no hint, and fail at once.

## What was measured
All of it ran once, on three cores of a crowded machine that the nodes and the callers shared, so the times show only the order of things. The figures from before are the stress test's, on five cores.

| Case | Before | After |
| --- | --- | --- |
| The slowest grant beside 20,000 open revokes | 11 s | 0.94 s |
| A proof beside 48 summaries | 9 to 12 s | 0.25 s |
| A new app, after one token has tried to name a million | Refused for good | Granted |

The goal was a modest caller's p99 within twice its time alone, with every kind of caller at its limits. **That was missed.** In `BusyCallersIT` it is never refused, but its median went from 15-33 ms to 260-1,030 ms, and
the slowest of ten was 4.3 s. The cores were saturated, by the callers too, so this does not say how much of that is queueing in the node.

By arithmetic, the goal needs a flood's work in flight cut to about one commit's worth whenever anyone else calls. Between regions, 500 revokes in flight at 60 ms are 8,000 a second, which would slow the storm itself. It was not built.

## What is still shared in order of arrival
The log is one queue, so a modest caller waits behind whatever is in flight. So are the API's event loops, and the budget for requests on large rows.

## Connections
A node closed every new connection at its limit, so one caller that leaked them kept all others out. A connection has no token until its first request, and a probe never has one. So it counts for its address first, and
then for its first token (`ConnectionPlaces`).

| Option | Why not |
| --- | --- |
| The rule of `Shares` | A lone token would get half, and the total cannot be doubled, since it is a share of the open files. And a share only refuses: a caller's leaked connections would keep out its own new ones. |
| Closing the oldest idle connection of anyone | A leak would close the quiet connections of modest callers first. |
| Closing busy connections too | A caller that is simply overloaded would end a call in flight with each new one, and finish none. |

So whoever has fifteen times as many as are free loses its oldest idle one, and gets 429 if it has none. `LeakedConnectionsIT` counted the connections that were served, which is now all of them. It counts those that still
answer afterwards, against the same bounds, and also requires that a newcomer is served.

## Tests that changed with the rule
`AdmissionTest` makes its old checks through the new accounts. `RefusalTest` expected every grant to be refused while revokes queue, and now expects that of the 65th. `LimitsIT` reached the million apps with one
token, and now needs about 45. It was not run before the change landed, and failed until it was rewritten.

## The testers' scripts, run again
Each ran once on four cores of a crowded machine, after connections were shared. The scripts for the revoker, the summaries, the full disk, the slow host, the five faults of networks and open files, the patient's holds, the test kit and the
row type all held. The slowest grant beside 20,000 open revokes took 0.38 s, and a proof beside 48 summaries 0.18 s. The script for apps held in a copy whose load accepts 429. The agents' soak was not run.

Two passes hide something. With 1,024 open files no node stopped, but 751 of 900 hosts had no lease. The script for long scopes first did not run, since its load was too slow here, and it ran with the ends 270 s ahead. No node
exited, but acceptance once paused for 7 s, and a healthy component was refused for 0.75 s. That breaks the promise that 300,000 ends cost no lease, unless the starved cores caused it, which only a quiet machine can tell. It had [a cause of its own](bugs/long-scopes-ending-together-kill-every-node.md#that-cost-was-a-lease).

## What to do next
Run `BusyCallersIT` with `ROUNDS=300` on a quiet machine, with the callers on other cores, to learn where a modest caller waits. That was [done](a-modest-caller.md).
