# Replicating over a long, lossy path

## The problem
With 60 to 180 ms each way and 3% loss between five log nodes, acceptances fell 17 s behind at 667 revokes a second, and each host lost
its lease about 15 times in 45 s. `ss` showed why: a congestion window of 3 to 9 packets and a round trip of 320 ms, so about 27 kB/s on the one connection for entries,
where the storm needs 82. That is CUBIC working as designed. BBR keeps up, but an operator may not be able to choose it.

## What was tried
Real TCP, in network namespaces joined by a program that delays and drops packets, with an MTU of 1,500. One run of 45 s each, on a 32-core
machine with the load average shown. Times are of acceptances: the median second's median, and the slowest.

| design | load | median | slowest | leases lost by two hosts |
| --- | --- | --- | --- | --- |
| 0.2.0 | 150 | 5.6 s, and growing | 17.9 s | 30 |
| One connection, every frame compressed | 190 | 4.4 s, and growing | 12.0 s | 25 |
| 8 connections in turn | 190 | 13.8 s | 18.0 s | 20, and an election |
| 8 in turn, each piece twice | 190 | 1.0 s | 5.3 s | 8 |
| 16 in turn, twice | 150 | 0.7 s | 3.5 s | 2 |
| The least busy of 8, twice | 75 | 0.7 s | 1.4 s | 0 |
| **The least busy of 16, twice** | 75 | 0.6 s | 1.2 s | 0 |
| The same, once | 114 | 0.9 s | 1.5 s | 0 |
| The same, twice, and not compressed | 114 | 0.8 s | 1.5 s | 0 |

The last four also have the new feeding and the allowance for lag below, and the loads differ, so only the large differences count.
The design that takes turns is the commit "Deal a slow path's frames out over spare connections in turn".

- **Fewer bytes are not enough.** Each revoke carries a random key of 16 bytes, and real patients' ids are random too. So fewer, larger rounds were not built either.
- **Taking turns is as slow as the slowest connection,** since the pieces must be put in order. With 16 it ran well for 30 s and then fell 3 s behind for 10 s.
  Answering each piece cured that: the count of open calls says which connection is stuck. It also replaced a timeout for lost pieces, since a failed call is sent again on the frame's own connection.
- **Pieces, and not whole messages,** because the Raft library sends one large message after each wait, and because order is then kept below it, with no change to Raft.
- **Two copies** cost about what compression saves. The factor is fixed, so lateness cannot feed on itself.

Sixteen were chosen over eight, which ran at 11 kB/s each, to leave room for longer names.

## Nothing changes on a good network
Until a path has been slow and busy, a frame costs one more test of a flag. Spares are opened once no answer at all has come within 40 ms for half a second.
A mean would also have caught machines that are short of CPU, and given them 64 handshakes to do. A node of 0.2.0 does not offer to take pieces, and gets none.

## Hosts that hear late
The leader refused a renewal from a table that was a second behind, so that a host that can send but not hear gets fenced. On this network a healthy
follower hears of a commit, and passes a request back, in about that time. The allowance is now a second plus twice what the last renewals took to commit.
It bears only on how soon receipts stop waiting for such a host.

## A spell that returns
When the trouble came back 4 s after it had ended, a host lost its lease in nine spells of eleven, and in four of four when that was repeated. Acceptances fell to about 150 a second
for the first 3 s, and took 2.5 s each, though the spares were open. The path counted as slow only after half a second and a round trip. By then the client's whole window of revokes,
about 60 kB, was on the lane's own connection, whose congestion window was still small from the last spell. Every later piece waited behind it.

The half second is needed only to justify 16 handshakes. So spares that are open are now used, and frames compressed, from the first slow answer, which comes just before the first large frame.
They stay open for ten minutes, where it was ten seconds. With real TCP as above, at spells of 12 s that were 4 s apart:

| | returning spells that cost a lease | slowest acceptance | slowest receipt |
| --- | --- | --- | --- |
| before | 4 of 4 | 2.9 s | 4.2 s |
| after | 0 of 11 | 1.1 s | 2.4 s |

Two earlier guesses were wrong. Compressing before the spares open did not cure it, and nor did closing the spares after 2 s of a good network, on the idea that they had learnt too short a round trip.

## A leader that was lost for nothing
`SlowNetworkTest`'s storm failed now and then with an abandoned proposal. Twelve copies at once on ten cores, with the Raft library's log on, showed three causes.

- **The leader stepped down,** in a steady spell. The library wants a majority to have answered a request that was sent within the election timeout. It has one heartbeat out at a time,
  so that age is two round trips, and one lost packet on each follower's connection is enough. The leader now steps down that quickly only if no byte has come from a majority on any of the four lanes.
  A leader that is really cut off still does. Otherwise it has 5 s more.
- **Followers deposed it as the spell began,** because the heartbeat was overdue before any round trip had been measured. The simulated election test had hidden that, by worsening its network over a second.
  A node now grants a pre-vote for silence only once a majority has answered questions that were sent as the leader's time ran out. On a good network those answers are already there.
  With an abrupt start, three simulated nodes changed their leader in 14 seeds of 2,000 before, and in none after. Five did in none either way.
- **The leader held its own pause against the others.** That was the likely cause of the one failure that was left. A connection's silence is now counted in its own periodic checks, which stop when the process does.
  A pause of all nodes for 1.5 s cost the leader in four runs of four before, and in none of four after.

| twelve copies at once on ten cores | runs that failed |
| --- | --- |
| before | 5 of 48 |
| with the first two changes | 1 of 72 |
| with all three | 0 of 96 |
| later, in turn: before; with all three | 12 of 72; 0 of 72 |

Two designs were turned down on paper. Counting an unanswered probe's age as a round trip would have made a node that is cut off wait seconds before it closed its connections.
Letting followers trust a leader while any byte comes from it would have kept a leader that can send but not hear for a second, where it now lasts 250 ms.
