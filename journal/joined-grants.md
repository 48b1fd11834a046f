# Joining grants and lookups

## The problem
Each single grant was a line, a call and a log entry of its own, and [one client trailed the peak](bugs/grants-trail-at-long-delays.md) at long delays. In the national runs the leader's machine was 85% busy at the peak,
and a short profile gave 3,000 grants a second a fifth of its API's loop, beside a third for 10,000 revokes. [Sharing entries at the leader](a-round-by-stages.md) had saved nothing, because each grant still had its line and its call.

## Options
| option | outcome |
| --- | --- |
| Only a wider window | Built, and it is what an older node gets. It keeps up on a simulated clock, but saves the leader nothing. |
| One line that the API splits into single requests | On paper: it keeps each grant's key, and saves only the line. |
| The client sends plain batches | On paper: no new call, but single grants would share a token's 16 places with real batches, and a batch does not say why it refused an item. |
| **A `grants` line that is one request to the log, within the limits of single grants** | Built. The log sees a small batch, so no entry or message changes. |

## One key for a group
A group of revokes has a key for each. A request to grant has one, so a group of grants has one too, and that decides the rest.

- Only grants that were never sent are joined, and a group moves whole. A node of 0.6.0 gets it as a batch under the same key, which the log hashes alike. A grant that such a batch refuses asks again alone, to learn why.
- The log refuses a batch whole for one bad item, so its members then go alone. If an earlier try may still arrive, a member with an end cannot: that try could later shorten an end that has been extended since.
  It fails as `unavailable`. The same holds if one of the callers cancels, since a cancelled grant is not sent again. Both need a failover as well.
- A 429 may concern one member, so it halves the group. That is safe only because [a 429 has changed nothing](bugs/applied-grants-were-called-refused.md). In a long overload it also makes groups small, though the pause keeps them few.
- A member whose passed end ends a live grant holds up the group's answer until that revoke is made.
- A grant that closes a hold goes alone.

## When to wait for company
At 3,000 a second grants come 0.33 ms apart, so nothing is joined unless something waits. Letting the answers clock the lines would bunch them, and cost half a round trip. So once eight are unanswered, lines leave an eighth of a round trip apart, and 10 ms at most.

## Figures
Five nodes in three simulated regions shared six cores with the caller, and the two clients ran against the same nodes. These are single runs, in microseconds of the leader's CPU for each grant, and ms as p50 / p99.

| grants with an end | the client of 0.6.0 | joined |
| --- | --- | --- |
| 3,000 a second | 493 µs; 33 / 49 | 283 µs; 30 / 35 |
| 40,000 at once | 193 µs; 2,954 / 5,062 | 52 µs; 1,198 / 1,928 |
| 40,000 at once, whose ends have passed | not run | 44 µs; 999 / 1,538 |

The first row includes what the leader does when idle. With three nodes and no delay, callers that keep a few grants open lose nothing. In two turns each, the median was 3.1 and 3.1 ms before and 3.1 and 2.9 after with 12 open, and 5.2 and 5.8 against 5.8 and 5.2 with 64.

## Beside release 0.6.0
One follower of five was upgraded, and was killed while it served a new client's 3,000 grants a second. The client moved to a follower of 0.6.0, which took 19 open groups as batches, and the rest singly. No grant failed, and the p99 was 706 ms.

## A wrong guess
I first took joining for a way round the window, which a wider one would replace. The national runs showed that the leader lacks processors more than it lacks room.
