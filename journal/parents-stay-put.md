# Parents that stay put

## The problem
Between 56 machines, with 2,000 agents, 20 feeders and no fault, the benchmark counted 5,300 and 6,100 handshakes a second in two runs of three. The leader's list of slow
followers changed 51 and 69 times in those runs.

**They were not handshakes.** The counter counts `Hello` messages, and also those that a feeder carries for its hosts. When a feeder changes its node, each of its 300 links is told
to start over. The feeder opens each with the stored `Hello`, and again when the agent repeats it. The agent meanwhile takes its backup for its primary, finds that both
paths now share a node, asks one feeder to avoid that node, and so starts over once more. One move of a feeder thus costs over 600 of them. No TLS connection is opened.

## Reproducing it
`ParentsTest` stops every simulated log node again and again, for 6 to 60 ms, with 10 to 200 ms between. It has 60 hosts and 6 feeders, and counts the links that start over in
10 s of storm. On four real cores that five nodes, six feeders and 240 agents had to share, the count was 400 to 1,100 a second, and the list changed only 7 times. So the list was not the only cause.

| Cause | Evidence, in the simulator | Change |
| --- | --- | --- |
| The list of slow followers moved feeders. It kept half of the followers whatever their probation, so it changed whenever two of them swapped ranks. | 1,004, 2,041 and 1,740 links in 20 s, with three seeds. None after this change alone. | No verdict moves a feeder. |
| An agent or a feeder that had stood still judged its parents before it had read what they had sent. | With hosts that pause for 100 to 700 ms, 50 moves in 6 s, or 36 with feeders. None afterwards. | `Nodes` takes its own pauses out of its timers. |
| A feeder knows its node's position only from heartbeats, 200 ms apart, and called 300 ms a lag. | By reading. I did not measure it by itself. | It allows for one late heartbeat. |

With stops of 20 to 200 ms, so that the nodes stood still for over half of the time, the count fell from 1,882 to 317 in one build and 7 in the next. There a stop of the leader and one of a
follower add up to a true lag of 300 ms, and hosts rightly go to their backups. That case is not in the test.

## The stuttering follower
The plan was to delete the whole adviser. With one follower stopped for 20 ms in every 40, and 60 hosts without feeders, the simulator gives these as p50 / p99 in ms, for three seeds.

| | calm | stuttering |
| --- | --- | --- |
| The old adviser, whose leader took the hosts | 7 / 12 | 8 / 16 to 17 |
| No verdict at all | 8 or 9 / 12 | 12 / 23 to 24 |
| **One steady verdict** | 8 or 9 / 12 | 9 / 18 to 19 |

The target is a p99 that is a tenth worse. Deleting the verdict doubles it, as it [did on a real machine](answers-clock-the-feed.md), so `SlowFollower` stays for hosts without feeders. Those keep a
connection to every node, so a move costs them one message. The last row misses the target too, although the follower then feeds nobody. I did not find out why; the simulator's stand-in for Raft is the suspect.

The verdict is now hard to shake. There is one at a time, it stands for 15 s, and a follower is compared with the middle one of its peers. The old one compared it with the quickest, which was the one that had just lost its hosts.
`FanOutProbe` and the leader's measured share are deleted. That costs the simulated median a millisecond. A fleet whose nodes are far apart, and that names no sites, is no longer fed by its leader.

**A stuttering follower keeps its feeders.** Their hosts get through by their backups, at about one and a half times a usual receipt and a round. I did not time that.

## Not built
- **Moving a feeder without its hosts starting over.** Moves now follow only failures and elections. The feeder could replay each `Hello` with a `Subscribe` at the position of the host's last renewal,
  but an agent's verdicts on a node, such as its other history, belong to the link. The cheaper first step is to drop the second opening in `FeederCore.received` when the `Hello` is the same.
- **A node that judges its own pauses.** It needs no marks, but misses a slow disk or link.
