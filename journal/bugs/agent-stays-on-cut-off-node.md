# An agent stayed on a node that was cut off

## How it showed
A tester, which was a model, put a host behind one balancer, and cut off the follower that had its connection. The host's jobs were refused although the balancer led to healthy nodes.

## Cause
The node went on sending heartbeats, so the agent kept its only link. With the nodes' own addresses it would have had others.

## Fix
An agent or feeder with fewer than three addresses hangs up on a node that lacks the majority, if no other link serves it. It waits about 0.75 s the first time, and then twice as long each time, up to about 6 s.

## Test
`RedialTest.aBalancerIsDialledAgainWhileItsNodeLacksTheMajority`, which was not run on the old code. With the fix, the script's jobs were never refused.

## Cost
While the whole log is down, such a host makes a handshake about every 6 s. Three addresses that are all balancers' are not dialled again.
