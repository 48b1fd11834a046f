# Work that grows when the system is slow

## The problem
The hedger sent more feeds the later its hosts were, and so kept them late. Anything else that answers slowness with more
work could hold the system in a slow state after its cause has gone. I read the clients, the API, the log's core, the agent
and the guard for such loops. Consensus, and hosts that fall back from feeders to the log, are not covered here.

| where | what it does when things are slow | what bounds it | pushed by |
| --- | --- | --- | --- |
| Java client | Probes nodes up to 100 times a second, and redials | One probe or dial is out at a time, and the fast rate lasts 1 s | 1, 3 |
| | Sends a refused call again, or moves it to a new leader | Never for being slow. A window of 512, and back-off with jitter | 1, 10 |
| | **Queued each revoke of an outage as a call of its own** | Now gathered for 100 ms while the queue is backed up | 1 |
| API | Holds more waits for receipts and roll calls | Memory for each token, and 65,536 waits | 1, 2, 6 |
| Core | Fails a follower's call after 2 s, so that its caller asks again | The leader's own calls wait 10 s, and keys make a repeat cheap | 2, 3 |
| | Confirms reads, calls the roll | One round or call is out at a time, and all share the next | 2, 6, 8 |
| | Makes larger seals while hosts are fenced | Seals are spaced by their size | 6, 7 |
| | Catches hosts up | A window of bytes, shared blocks, and work limited in each step | 4, 6, 7 |
| | Proposes an entry of ends every 10 ms until one commits | It has 20 bytes, and does nothing if no end is left | `small-ends` |
| Agent | Changes its parent after 1 s without a lease, and subscribes again | The timeout doubles once every node has been tried | 3, 5; `SlowLogTest` |
| | Redials about four times a second | One node at a time | 1, 6 |
| | Repeats joins and amendments every 0.5 s | The leader has one entry out for each host | 1, 7 |
| | Polls the slots while a receipt waits for an effect | It backs off from 0.1 to 1 ms | 8, 9 |
| Guard | Looks for a new agent, and polls while a job waits for one | Fixed periods | 7 |

The Python package and the command's bulk runs go through the Java client, and were not pushed by themselves.

## Measured
`small-stalls` applies each push for ten seconds under 667 revokes a second, on 8 hosts. All processes shared ten cores of
a busy machine, so "normal" drifted between 10 and 140 ms. Each cell is the median time to a complete receipt, in ms,
before the push and then in the third second after its end. The three runs came after the client's fix.

| push | run 1 | run 2 | run 3 | all leases back within |
| --- | --- | --- | --- | --- |
| 1. Every log node is paused | 18, 37 | **114, 629** | **77, 328** | 2 s |
| 2. Each sync takes 300 ms longer | 43, 16 | 144, 70 | 66, 92 | none lost |
| 3. The log is 700 ms further away, each way | 20, 11 | 97, 46 | 48, 44 | 2 s |
| 4. A follower is paused | 15, 27 | 38, 32 | 36, 35 | none lost |
| 5. Every host is 1.2 s further away, each way | 24, 21 | 29, 32 | 29, 43 | 3 s |
| 6. Every host is cut off | 21, 12 | 33, 72 | 28, 32 | 2 s |
| 7. Every agent is paused | 11, 17 | 42, 54 | 33, 28 | 2 s |
| 8. Every component is paused | 20, 19 | 49, 44 | 33, 26 | 1 s |
| 9. The sinks hang | 18, 18 | 53, 41 | 22, 20 | none lost |
| 10. 15,000 more revokes a second | 19, 18 | 43, 52 | 17, 17 | none lost |

**The paused log was the one slow recovery.** Before the fix, its cell was 50, 2,609, and latency was normal after 5 s. The
client grouped only revokes that came while its thread was busy, so 6,700 waited as 6,700 calls, and drained at about 3,000 a
second. In groups they are all complete 1.75, about 4 and 3 s after the pause. So 2 s is missed where cores are short. Nothing
feeds on itself there: each revoke is served once, and the backlog only shrinks.

Push 10 did not reach the log's capacity. `OverloadIT` does, but measures no recovery. In push 5, what was sent last still
arrives 1.2 s late after the end, which is why leases take longer. In pushes 3 and 5 hosts lose their leases by design, since
a table that is a second behind gets none.

I expected slow commits to scatter hosts for minutes, as each parent that is left is avoided for 10 s and longer at each repeat.
In the simulator, with 40 hosts and commits of up to 2.5 s for ten seconds, all are back within 2.5 s. After a shorter
slowdown, a host may stay on its other parent for the rest of those 10 s.

## Tests that failed on an overloaded machine
Seven tests passed when the runner scheduled them on ten cores. Six of them were then started at once on those cores,
twice, at load averages of 66 to 197. (`OverloadIT` gave no result in those two rounds.)

| test | failed | cause |
| --- | --- | --- |
| `BuffersTest` | 2 of 2 | Its fixture did not wait for the history to hold a revoke. A request that came first asked the held service to catch up, which never answers. A delay of 400 ms there hung the class. Fixed |
| `HeavyRequestsIT` | 2 of 2 | It got 0.9 cores where it takes 2.8, and the lease was out for over 4 s. See leases-and-ends.md |
| `CrowdIT` | 2 of 2 | The crowd's process ended while it opened its effects, on 0.9 cores. The kill timer after a late renewal would explain it, but I did not confirm that |
| `ServingHostsIT` | 1 of 2 | A lease ran out while 70 agents started in the log's own JVM, on half of its usual cores. Not traced further |
| `ManyMachinesIT` | 1 of 2 | Only 540 of the 1,000 expected jobs ran in the seconds after every log node was killed. No promise broke |
