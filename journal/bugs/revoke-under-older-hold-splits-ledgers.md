# A revoke under an older hold split the nodes' ledgers

## Who found it

A model tester, on the running programs. No release has the bug.

## How it showed

A patient was held under an older release, and one of their grants had ended. After the upgrade that grant was revoked
again. The nodes' cells then differed, and after a change of leader every node refused the host's table for good.

## Cause

[Showing a hold in an ended grant's cell](gaps-hold-beside-revoke-is-lost.md) had two rules. With the grant's row read
ahead, a revoke held the cell again if it had been held. Without it, the revoke did so if a hold covered the grant. What a
node has read ahead depends on its timing, and the rules differ if a covered cell is free.

## Fix

A request no longer uses a row that was read ahead if its cell is held, and a revoke leaves a free cell free on both
paths. So the result does not rest on cells and holds agreeing. End dates still use their stored rows, which are the same
on every node.

## Test

`HoldsTest.aRevokeUnderAHoldLeavesTheSameCellWhateverWasReadAhead` failed without the fix. The tester's script now holds.

## Cost

An ended grant's cell does not show a hold from before the upgrade, as in the older releases. Not timed.
