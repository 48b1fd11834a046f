# Feeding hosts from their own site

## The problem
With three sites the healthy median was 140 ms in one run and 185 in the next, against a roofline of 120. With 29 ms on every link it was 141, against 87.

## Where the round trips went
Reading the code gave two causes in the feed. A fleet of more than 32 hosts was fed through followers, which is a fourth round trip. And a round waited for the answers to the
last one, so a revoke met half a round trip of waiting on average. A leader now feeds ten hosts for each millisecond to its nearest follower, and rounds overlap for as long
as the measured distance. Raft's limit on appends in flight was raised at the same time. These three were not measured apart.

| A drill with 29 ms on every link, medians in ms | commit | gathering | seal | complete, p50 / p99 |
| --- | --- | --- | --- | --- |
| 4 hosts and 40 revokes a second, on six busy cores | 35.8 | 33.9 | 34.7 | 105 / 153 |
| 40 hosts and 667 a second, on 32 quiet cores | 33.9 | 40.2 | 33.7 | 113 / 139 |

Each stage is now one round trip, and the target of 100 / 130 is still missed. The second run lasted 12 s and kept 21 cores busy, 8 of them with the drill and its proxies.
Hosts behind feeders still need a fourth round trip.

With three sites, any follower used to feed any host, so the median depended on where the hash put the far ones. Placing by site did not end that. On real machines with
200 hosts, the median was 150 ms before a site was cut off, and about 220 for 16 s after it had returned. Its hosts had left their own nodes for lacking a leader, and then
avoided them for 10 s or more, as if those had failed. Such a node is now avoided for 1.5 s. `ThreeSitesTest` fails without that. It also found that a feeder which a host had
once asked to avoid its site's only node could become that host's primary for good. A host now prefers a feeder whose node is in its own site.

The slowest receipts of that run took 12 s. They were about 1% of the revokes of the second before the cut, and all of the next second's were complete within 5.5 s. So their
seals existed, and the wait lay between the client and the old leader.

## Placement
A host or feeder names its site in its `Hello`. Nodes of that site come first, and then those of the leader's site: every revoke starts at the leader and every report ends
there, so a path through a third site is never shorter, and no distances between hosts and sites need be known. A host without a site is placed as before.

A site with one node has its backup elsewhere. A backup that fed all the time would have sent each revoke across once for each host, which is one reason why
[backups now wait](answers-clock-the-feed.md) until receipts are late. `ThreeSitesTest` counts no feed between sites in a healthy storm, before a site is cut off or after
its return. Heartbeats still cross, and a site with two nodes returns two summaries for a round. Merging those would add a hop within the site to save one packet.

## When all of a host's feeders fail
A host cannot tell that from an election, and [a fleet's handshakes then cause the next one](feeders.md#why-10000-agents-lost-their-leases). It used to ask the nodes by
datagram whether they had room. That needed a second rule in every firewall, failed in silence without it, and had 10,000 hosts send 100,000 datagrams a second for as long as
there was no leader. A host now opens a bare TCP connection to the same port, and waits in a queue. A node with a leader lets in 500 a second for each of its network threads.

With 2,000 agents on one machine, all 20 feeders were stopped at once in a storm. No guard lost its lease, there was no election, and the slowest receipt took 1.9 s. That is one
run. **10,000 agents on the same 32 cores did not work even with healthy feeders:** a commit took 0.4 s and a receipt 10 s. That run cannot tell the log's limit from the
machine's.
