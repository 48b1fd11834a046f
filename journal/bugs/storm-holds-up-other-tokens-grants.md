# A storm held up another token's grants

## How it showed
A tester, which was a model, put three nodes 180 ms apart and sent 10,000 revokes a second. Of another token's 1,000 grants a second only 685 passed, and 588 failed after 30 s.

## Cause
While over 1,500 revokes were open at a node, the API left each token 64 places for grants. That count stood for a backlog on one machine. Between regions it is the normal peak.

## Fix
The rule is deleted, and the leader's intake alone puts revokes first. While over eight batches of revokes wait, a token still gets only one batch of grants, and now only one page of the affected.
I had missed the second: `AdmissionTest` showed that three busy tokens would otherwise leave a fourth no page.

## Test
`RefusalTest.queuingRevokesLeaveATokenItsWholeShareOfGrantsAndQueries` replaces the test that asserted the rule. With the fix, no grant of the script failed, and the slowest took 0.3 s.

## Cost
Not timed. In a real backlog, more grants now reach the leader and are refused there, and searches keep their 64 places.
