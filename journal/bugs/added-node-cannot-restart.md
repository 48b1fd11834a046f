# Fixed: a node that has just been added cannot restart beside a loss

## How it showed

An independent tester, a model, ran `node add n4`. At once an old member died, and n4 crashed and started again. The log
waited in 4 of 5 tries, and `node trust` did not help in 2 of those. Nothing was lost.

## Cause

An add returned when the change committed. The new node counts as one that has lost its data until its gate opens, and
its mark cannot be confirmed until the others have its lineage.

## Fix

The add now waits, for up to 5 s, until the newcomer's gate is open and every member that answers has its lineage. A
member that was away takes it [from a quorum](../lineage-by-hearsay.md).

## Test

`RestartMarkTest.aNodeThatHasJustBeenAddedCanUseItsMark` was an expected failure.
`anAddReturnsOnceEveryNodeCouldRestartOnItsMark` covers the wait.
