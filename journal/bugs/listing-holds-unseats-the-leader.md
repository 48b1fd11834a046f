# Listing holds unseated the leader

## How it showed
A tester, which was a model, held 1,000 grants with scopes of 4,090 bytes, and kept 60 lists open at each node. On four cores another token's acceptances took 7.4 s, the leader resigned, and both guards stopped.

## Cause
A list of holds has no targets, so it weighed as an empty request, while its 4 MB were read on the leader's loop.

## Fix
A page weighs as much as its rows, or as their number times the largest hold that this node has placed or listed. A heavy page thus queues with the batches, where callers take turns. A patient's list weighs as her row does.
I first meant to end a page at so many bytes. But a node of 0.6.0 takes a short page for the last one, and would have given a wrong answer during an upgrade.

## Test
`WeightsTest.aPageOfHoldsWeighsAsMuchAsItsBytes` and the row `LIST_HOLDS` of `EveryRequestIT`. Neither was run on the old code. With the fix, the script's slowest acceptance took 0.2 s on four cores, with no election.

## Cost
Not timed. A page of about 500 holds or more now yields to batches of revokes, as a batch of lookups does. A node that has just started does not know the largest hold, so its first pages weigh only as their rows.
