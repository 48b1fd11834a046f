# One window for every link, and rounds that wait for answers

## The problem
`Rounds` gave each feed a price in time: 10 µs for a primary, 640 µs for a backup or a returning host, and half of that behind a feeder. A group of a hundred hosts waited whenever an eighth of them owed an answer.
A feeder had no pacing of its own. Between 56 machines the 2,000 hosts got about 70 feeds a second each and used 30 cores. The prototype ran 16 to 25 rounds a second, clocked by its slowest host, and its hosts used 4 or 5.
The last hosts to answer were on the machines with the most stolen CPU, and the steal grew with the load. So the packets to the quick hosts were delaying the slow ones.

## The design
`FeedWindow` is the one rule: nothing more goes while a feed is unanswered that has had the time to come back, except once in 50 ms. It is used three times.

| For | It is answered by |
| --- | --- |
| A node's link to a host or a feeder | that host, or any host of the feeder |
| A feeder's link to a host | that host |
| A node's rounds as a whole | all of its hosts but two, and one in a hundred |

A backup sends one round for each revoke that is overdue, and that round covers all later revokes. So its rounds are further apart than a receipt takes, with no price.
What remains are two limits on a burst, 100 packets a millisecond and 500 MB a second. In a storm an agent also sends its renewal with the last answer before it is due, and keeps roll calls for the next answer.

**Only the pacing is written once.** A node keeps a position for each host and encodes from its ledger. A feeder keeps the frames that wait for a host, and sends them in one packet.

## What each step gave
These are from the simulator, which models no CPU, so they count packets and cannot show the gain that is aimed at. It has 120 hosts and 2 s of storm, and a slow host's answers take 40 ms longer.

| | slow hosts | packets to a slow host, at most | to another, at least | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Prices, without feeders; with | 100 | 193; 91 | 79; 88 | 68 / 93; 73 / 83 |
| A window for each link | 100 | 85; 87 | 319; 325 | 84 / 98; 83 / 100 |
| And one for the rounds | 2 | 84; 87 | 315; 320 | 65 / 91; 75 / 95 |

A host that is always slow now waits for its own answer before its next feed, which cost its receipts 10 to 16 ms of 70. `PacketLimitTest` has 240 hosts and links of 40,000 packets a second. Its storm took 27 / 35 before and 26 / 35 after,
and its slowest receipt behind a stalled path 71 and 66 ms.

## Between machines
The lead developer ran these on 56 machines at the peak, once each. The build also had the parents' summaries and the one loop, so no row isolates this change.

| | 04dc6709's design | c4935c4b | the floor |
| --- | --- | --- | --- |
| 2,000 agents, p50 / p99 in ms | 257 / 845 | 166 / 443, and no link started over | 101 / 352 |
| 10,000 agents | 3,800 / 5,200 | 9,200 / 11,100 | 354 / 661, on another set of machines |

At 2,000, a beat that had meanwhile been lengthened to 28 ms waited in series with the rounds. The rounds are the better gate, since they delay no acceptance, so the beat is short again.

At 10,000, every node's core was full. The nodes still read 164,000 single reports a second, which is 16 for each host, where the floor runs 4 rounds. By reading, the window for rounds fails there in two ways. Its patience follows a running median that climbs by only 3% a seal.
And once every host is later than that, all count as silent, and no round waits for any. So a node with over 500 hosts now also keeps its rounds apart, by up to 140 ms at 2,500. **That is a price again, and it has not been run at scale.**
It can go when a feeder sends one report for its hosts.

New nodes served feeders and agents of 04dc6709, and new feeders served its agents, in one run each of 100 agents on four cores. Every receipt completed, and no guard stopped. The first of those had an election, and its old feeders then kept starting over.

## What I had wrong
- **I first let no host wait for another,** which the second row shows. Then the figures from between machines came, and that is the opposite of what a starved fleet needs. A receipt waits for the last host anyway.
  Now a few slow hosts delay nobody, and many slow all rounds, to 7 to 20 a second.
- **I let any report open a feeder's window,** so that the feeder need not read feeds. Each heartbeat then put one more feed in flight for good, and slow hosts got 290 packets in place of 87.
- **A window for each host needs each host's distance,** and a follower times only a few hosts a second. One that has not been timed counts as being as far as the farthest.

## Slow hosts, and revokes that never completed
One run of 04dc6709, with 2,000 agents on twelve saturated threads, left 9,638 of 100,000 revokes without a receipt. **The cause is not known.** The benchmark threw failures away, and now lists them, with the revokes that were never accepted.

On four cores, with three nodes, 200 guards and 10,000 revokes a second, I stopped the agent for 3, 6 and 8 s, and the leader for 0.6 s meanwhile. Up to 55,000 revokes were open. Every one completed, on 04dc6709 too, which had only the longest of these stops. With only the agent stopped, on 33add5af, no acceptance took over 182 ms.
These are the leads:

- The figure is about the backlog at that run's median of 1,089 ms. So it may be whatever was open when the load ended.
- A client refuses new revokes once 60,000 calls are open. After a change of leader it split each accepted group into a call for each receipt, so old waits could shut new revokes out. It now waits for a group in one call.
- The benchmark waits only 10 s after its last revoke. On cores that were far too few it reported 5,817 of 13,340 as never complete, while others took up to 28 s.

Only large batches ever wait for the hosts. Their refusal said that the log was at its capacity, and now says that the hosts are behind.
