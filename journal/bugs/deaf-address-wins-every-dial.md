# An address that accepted connections and served nothing won every dial

## Who found it
A reviewer, which was a model, by reading `Reachable`.

## Cause
Of a name's addresses it gave the first that accepted a connection. A paused node's kernel still does that, so every new attempt went there.

## Fix
A question that is repeated within 40 s begins with a random address, and a later one with the address that was given last. Taking turns would fail an agent, which asks once for its knock and once for its link.

## Test
`ReachableTest.oneThatAcceptsAndServesNothingDoesNotWinEveryDial`.

## Cost
A caller that dials often now spreads over all the addresses that accept. If a later one serves nothing, some of its attempts fail that used to succeed. The Python and Go clients dial by their own libraries, and were not changed.
