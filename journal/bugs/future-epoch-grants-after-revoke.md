# Open: a grant request that guessed an epoch can act after a revoke

## Who found it

A reader of the manual, a model.

## How it showed

A request with no key named epoch 1 of a grant that was in epoch 0, and got 409. After a revoke, its copy got a ticket.

## Cause

The log remembers that a request came early only under its key. Without one, the copy is the same request as a new
consent after that revoke.

## Fix

None was tried, since it was found too late in the round. Remembering the early epoch with the grant would refuse the
patient's real consent in that epoch too, unless that has a key. Our own clients name only epochs that they are given.

## Test

`WritesTest.aCopyOfARequestThatGuessedAnEpochUndoesNoRevoke`, as an expected failure.
