# Grants that had been applied were called refused

## How it showed
A reviewer, which was a model, found it by reading [the joining of grants](../joined-grants.md). No run has shown it.

## Cause
A request with a passed end for a live grant is applied, and the API then looks that grant up until it has ended. If the leader refused the lookup for overload, the whole request got 429, which promises that nothing has changed.
Earlier releases did that too, and their client repeated the request under the same key. The new client halves a group after a 429, under new keys.
So a neighbour that had set an end was applied twice, and could undo an extension that another caller had made in between.

## Fix
Once the request is applied, any refusal of that lookup becomes 503, unless the token has been withdrawn. The client then keeps the group and its key.
It also keeps them after a 429 from an older node, which may still mean either.

## Test
`RefusalTest.aGrantThatHasTakenEffectIsNotCalledRefusedWhenItsLookupIs`, and `GrantGroupCallTest.anOlderNodeMayHaveAppliedWhatItRefusesAndSoGetsTheSameKeyAgain`.

## Cost
At an older node, a group with one grant that is refused for now waits for that grant.
