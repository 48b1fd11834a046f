# One client trailed the peak at long delays

## How it showed
It is what remained of [a storm's hold on new grants](storm-holds-up-new-grants.md), and a reviewer, which was a model, found it by arithmetic. The national run then showed it with no fault.
At 25,000 revokes a second a commit took 63 ms, acceptance took 2.7 s at the median, and the client refused 120,469 revokes unsent.

## Cause
The Java client had 512 places for grants and lookups, which carry 3,000 a second only while each takes under 170 ms. Its 2,048 revokes carried 10,000 a second up to 205 ms, and 25,000 up to 82 ms.
A backlog then fed itself in two ways. A refusal freed its place at once, so every waiting grant was tried and refused in turn. And a grant whose end had passed in the queue cost a pause and a lookup as well.

## Fix
[The windows follow the rate and the delay,](../windows-by-rate-and-delay.md) and a refusal narrows and pauses its kind. [Grants and lookups that wait are joined.](../joined-grants.md)
The ledger's refusal of a passed end now says whether a live grant is left, and only then does the API wait for that to end.

## Test
`ClientWindowsTest` runs the client's real limits against a log 440 ms away, with 25,000 revokes and 3,000 grants a second, and against a log that refuses everything.
`RefusalTest` and `GrantGroupsTest` show that a grant whose end has passed costs no lookup.

## Cost
Among many open grants, each waits a sixteenth of a round trip for company, on average. A node lets a token have four times as many single grants open, and eight times as many grouped revokes, within the same memory.
