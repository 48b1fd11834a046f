# A parent answers for its hosts

## The problem
Between machines, with 2,000 hosts at the peak, the leader read 145,000 reports and 8,000 renewals a second. Each seal, roll call and batch also read every host.
[feeders](feeders.md) ends with the arithmetic: that design stops at a few tens of thousands of hosts.

## What was built
A feeding node keeps a `Tally` for each feeder, and one for its direct hosts. It sends the leader a list of tables, incarnations and rosters once, and then summaries: the list's version, two positions, and the places for which it does not speak.
The link to agents and feeders did not change, so those of 0.5.1 need nothing. Nodes of different releases already drop each other's reports.

It rests on one fact: **a report that lists no exception is the whole truth about the revokes up to its position, for good.** So the lowest of many such reports is true of each host, and a summary needs no host's sequence number.

| question | chosen | rejected |
| --- | --- | --- |
| How are exceptions told? | Every summary names all of them | Changes only. `summary.pml` finds the false receipt when one message is lost |
| How is a lost list mended? | The leader asks for it | Repeating it with each renewal, which is four entries a second for each host again |
| A report and a summary disagree | The one that says more wins | The newer by the host's sequence. An exception that came by the backup alone would then hold the host for ever |
| A host is on two lists | It follows the parent that is further | The later list, which may be the old parent's |
| How does a seal skip hosts? | It reads one *witness* for each list, a host that holds the seal at the summary's position. With no witness it reads them all | A second sealer for lists. With the witness, the sealer's loop and every receipt stay as they were |
| Do backups have lists? | No, their reports pass whole | They speak too seldom, so all their hosts would be exceptions |

Requests for leases go to the leader as columns, with the position, digest and site said once. A request that tells of trouble goes whole. The entry is unchanged, and names only hosts that asked, each with its own request.
Between a feeder and its node, requests and leases already shared one message each way, and their encoding was left alone.

## What each change gained
`WideFleet` runs a real leader, and one real follower that feeds the whole fleet through 20 scripted feeders, on one thread. A round is 50 ms and one revoke, and a fifth of the hosts renew in it. It has no sockets, TLS or Raft.
Times are the thread's CPU for a round, in ms, as the mean of 300 rounds after warming. The machine was crowded, and they vary by half. The first and last rows ran three times in turn, and the others once.

| | single reports; whole requests, 2,000 hosts | bytes, 2,000 | bytes, 10,000 | leader, 2,000 | leader, 10,000 |
| --- | --- | --- | --- | --- | --- |
| 33add5af | 2,000; 400 | 34,901 | 177,322 | 1.6, 1.9, 1.6 | 8.3, 7.1, 7.1 |
| Summaries, and the new trace of rounds | 0; 400 | 17,503 | 84,304 | 1.6 | 9.1 |
| Renewals as columns | 0; 0 | 4,955 | 22,556 | 1.4 | 10.6, 6.0 |
| The trace reads one host for each list | 0; 0 | 4,955 | 22,556 | 1.0 | 4.6 |
| No lookup for a lease that is fed elsewhere | 0; 0 | 4,924 | 22,526 | 0.9, 1.0, 1.4 | 3.3, 3.1, 3.6 |

**The first two changes showed no gain in CPU,** because the trace of rounds, which came at the same time, polled every host. A profile gave it half of the leader's time.
**The leader's time still grows with the hosts.** What is left is mostly renewals, at about 1.5 µs each. An entry must name each host that asked, and every node must note when its lease ends.
The follower took 2.6 to 3.1 ms before and 2.0 to 3.2 after with 2,000 hosts, and 16 to 19 against 15 to 19 with 10,000. So it gained nothing.

`WideStormTest` has real agents and 20 real feeders in the simulator, with 40 revokes in a second.

| hosts | summaries | single reports | with one host stalled for 300 ms |
| --- | --- | --- | --- |
| 1,000 | 1,261 | 0 | 65 |
| 2,000 | 1,051 | 0 | 115, and 20,003 while backups still fed every host |
| 10,000 | 494 | 809 | not reached |

With `-Dhosts=10000` the test fails its limit of 20 single reports. They come from up to 71 excepted hosts of a list of 500, mostly in the first 200 ms. I did not find out why those are excepted.

## Backups feed only the late
One stalled host made every receipt overdue, so every backup fed every host, ten times in 300 ms. The leader now knows the late hosts at little cost, and names them to the other nodes, four times in each span of patience.
A backup feeds a named host once in that span. The leader applies a revoke one hop before a follower does, so the message should add no delay, and the simulator's limits for stalled paths held. While there is no leader, backups feed everyone, as before.

Later, rounds were kept up to 140 ms apart in a large fleet, and the backups filled the gaps: 158,668 single reports at 10,000 hosts. The patience now includes that spacing, which gave the 809 above.

## What I had wrong
- **A host was late after a fixed 25 ms.** Between machines, half of the healthy hosts answer later than that. It is now as long as a receipt usually takes, from 25 to 150 ms.
  The price is that the status, a pending receipt and the trace's `half_of_hosts` show a host as no further than the slowest of its list, for that long.
- **I let a roll call wait 500 ms longer for a host in a list,** so that it could never blame one for its neighbour. Seed 145 then had a roll call after 1.6 s, behind a parent that was cut off, and the promise is 1.5 s.
  The parent now excepts a host after 500 ms, and the leader waits its usual 700. A parent that lags by over 200 ms can therefore have a silent host's neighbours called silent too. No host is ever called answered that was not.
- **I judged that the feeder need not merge.** The follower spends 1.5 to 2 µs on a host in a round here, a third of it on its report, which for each of four followers is 0.1 cores at 10,000 hosts and 20 rounds a second.
  Between machines, on c4935c4b, each follower's loop was saturated by about 42,000 reports and 10,000 renewals a second, beside the revokes. That run came before the change to the backups and the spacing of rounds.
- Two planted bugs were not found in 400 seeds: a summary read by an old list only when the new one was lost, and a summary from before an enrolment. The first became a coarser one, and the second was dropped. `summary.pml` and `CohortsTest` cover both.

## The upgrade
Five nodes of 04dc6709 were replaced one by one, under 20 revokes a second, while three feeders, 24 agents and 48 guards of that release stayed. No guard stopped, every receipt completed with the right size, and no check was late. The new leader received summaries.
It ran once, on four crowded cores.

## What to do next
1. **Let the feeder merge, and feed by the list.** The node still has a session, a pick, a heartbeat and a column for each host. `Tally` needs only a position and a test for withdrawal from the ledger, so it can move to `protocol`, with children's numbers in its list.
   `Answers` must then take a summary for its hosts. Announce the ability in `NodeState` and not by the link's version, since an older node refuses a higher one.
2. `AgentSessions.announce` reads every session every 20 ms, which was a fifth of the follower's time. `StatusReport` builds every host's line for the gauges.
3. A list that changes is sent whole, at most twice a second. Between machines, with about 100 new subscriptions a second on each follower, the leader read 11,600 listed hosts a second.
4. While a feeder hangs, its node repeats a summary that excepts all its hosts, as each revoke passes 500 ms.
