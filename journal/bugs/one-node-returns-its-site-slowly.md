# A site with one busy node came back slowly from a cut-off

## Who found it
A developer, which was a model, in a run between machines that measured [feeders' probes](../leases-by-any-path.md#after-a-cut-off).

## How it showed
Two regions worked 0.7 s after the heal, and the third after 2.5 to 3.7 s. Its hosts had their first feed after 0.3 s.

## Cause
A node sent 128 packets of catch-up in a step, and counted each send to a host behind a feeder as one. Those share a packet and cost a few bytes each. By arithmetic, 672 hosts needed about 37 steps, and a busy node's steps are up to 50 ms apart.

## Fix
Sixteen such sends count as a packet. The limits on bytes and on encoding stay.

## Test
`FeederLinkTest.aFeedersReturningChildrenCatchUpInAFewRounds`, which fails without it.
