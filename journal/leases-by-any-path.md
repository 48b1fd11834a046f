# A host keeps its lease while any path could bring one

## The problem
Testers showed four ways in which a delay cost leases that a plain failure did not: [a far host](bugs/host-half-a-second-behind-gets-no-lease.md), [slow feeders](bugs/slow-feeders-cost-every-lease.md),
[paused feeders](bugs/paused-feeders-cost-far-hosts-their-leases.md) and [a balancer's cut-off node](bugs/agent-stays-on-cut-off-node.md). Nothing here was timed, since the machine was crowded.

## The leader's test of lag
The plan was to judge a host by whether it advances. That fails between lone revokes: for a whole round trip, a far host's requests look just like those of a host that hears nothing.
What the leader sees as lag is the feed's way out and the request's way back. That is also how long a lease takes to become usable. So one limit is enough: a host is turned down when less than 1.5 s of a lease would be left.

The test decides only who delays receipts. A lease is usable only once the table has reached its position, whatever the leader allows, and `lease.pml` has no such test. So no model changed and no bug was planted.
The simulator has a case for each side of the limit.

## Wrong guesses
- **I took the allowance for the only cause.** At 700 ms the simulated host still lost its lease, and the leader had turned down nothing. A trace showed ever fewer answers to its requests: the node dropped leases whenever the link was full.
  A feeder's handed-over hosts still lose a lease that way, if the feeder's own link is full.
- **I let no late lease count as an answer.** With commits of 2.5 s, hosts then left their own nodes and stayed away, which `SlowLogTest` caught. It now holds only for a feeder's leases.
- **I expected to win the paused feeders' case by cutting waits.** Without the knock and the 500 ms, guards still stopped for 0.6 s. A link takes too many round trips, so it has to be there beforehand.

## Why large fleets are treated apart
A standing link, or a dial without a knock, costs the log a handshake for each host just when it may be struggling. Up to five feeders, one node lets the whole fleet in within a second anyway.
Above that I could run nothing, so those hosts still queue.

## Not done
- The leader still says nothing when it turns a request down. An older agent hangs up on a message of an unknown kind, so a refusal needs a new version of the link.
- `Nodes` and `Redial` still each judge a parent. The agent passes two flags from one to the other.
- The national size has not run with these changes. Watch the handshakes when leases are over a second late for the whole fleet.
