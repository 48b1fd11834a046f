# A storm held up new grants

## How it showed
[The national run](../national-run.md) makes 3,000 grants a second, each of which ends 10 s later, through the same client as its 10,000 revokes. A grant that waits for longer than that is refused, and counted.
No grant that had been confirmed was lost.

| Run | Grants that were not made |
| --- | --- |
| Fifteen calm minutes; two of three short calm runs | 0 |
| The third, whose leader had the slower machine | 176,174 of 210,000 |
| 04dc6709, in three short calm runs | 159,817; 0; 0 |
| The leader's region is lost for 20 s, at 93a368be | 73,601 |
| The same, with a window each for revokes and for other calls (cce34c4b) | 341,511, with that slower leader |
| The same, with [a window of 1,024 for other calls](../wider-window.patch) | 76,521 |
| The suite's `wide`, on one saturated machine | 20,470; 190; 23,502 |

## Cause
Revokes go first, in three places. The client sends nothing else while a revoke waits for room in its window. A node gives a token only 64 places for grants while over 1,500 revokes are open. And the leader
lets grants pass only within a reserve. So grants stop for as long as acceptance takes over 200 ms at the peak, which was about 20 s when a region was lost.

A backlog then drains slowly, or never. The client's 512 places carry 3,000 grants a second only while each takes under 170 ms. In the third run all 512 were in use at the leader, for 2,830 a second. A grant whose end has
passed costs a lookup as well, so the benchmark's short ends deepen the hole.

## What was tried
My first guess was that revokes filled the one window, so each kind got its own. **No run has shown a gain from that,** since a waiting revoke still blocks the queue. It was kept, because a revoke no longer waits for a window full of grants.
The wider window did no better than the first run did, so it was left out. These are single runs on different leaders, and the first was on other machines.

A tester, which was a model, later showed it with no fault. With nodes 220 ms apart and 10,000 revokes a second, the storm's client got no grant or lookup at all.

## Fix
The client has a queue for each window. Revokes still go first, but leave the other kinds a quarter of each burst. [The API's rule of 1,500](storm-holds-up-other-tokens-grants.md) is gone.
A review showed that the leader's reserve had played no part, since one client's 512 grants always fit it.

The windows stayed as wide as before, because [a wider one once doubled](../ready-successor.md#the-client) the slowest receipt after an election. So one client still fell short of the peak at long delays, [until they were made to grow](grants-trail-at-long-delays.md).

## Test
`ClientTest.aGrantReachesALogThatIsBehindWithRevokes` was the expected failure, and now passes. In the tester's script no grant or lookup failed, and the slowest took 0.5 s. The national run was not repeated.

## Cost
Not timed. After an election, up to 512 waiting grants now reach the new leader beside the first revokes, where they used to wait. That may lengthen the slowest receipt.
