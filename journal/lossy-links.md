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
Until a path has been slow and busy, a frame costs one more test of a flag. Slow means that no answer at all came within 40 ms for half a second.
A mean would also have caught machines that are short of CPU, and given them 64 handshakes to do. A node of 0.2.0 does not offer to take pieces, and gets none.

## Hosts that hear late
The leader refused a renewal from a table that was a second behind, so that a host that can send but not hear gets fenced. On this network a healthy
follower hears of a commit, and passes a request back, in about that time. The allowance is now a second plus twice what the last renewals took to commit.
It bears only on how soon receipts stop waiting for such a host.

## What is still lost
Leases were kept in all ten spells of 10 to 45 s that began on new nodes, or after 14 s or more of a good network. But when the trouble came back, all at once, 4 s after it had ended, a host
was refused for up to 1.3 s in nine spells of eleven, beginning 2.3 to 3.6 s in. Once a host was also refused for 0.7 s in the middle of a spell, at a load average of 185.

I do not know the cause. Compressing before the spares are open did not cure it, though it stays, since it halves what queues up then. My next guess was that the spares had learnt the good network's
round trip, and timed out too soon. Closing them after 2 s of a good network left three spells of five with a loss, one of them of 5.3 s with an election, so that was not kept.
The next suspects are the lanes' own connections, whose windows are still small from the last spell.
