# Open: a batch can close a hold and then meet a limit

## Who found it

A fixer, a model, while [having such a batch tried first](refused-batch-closes-holds.md).

## How it showed

A test lets another caller use up a limit just before the hold is closed.

## Cause

The trial, the closing and the grant are three steps, and another caller can use up a limit between them.

## Fix

None. Closing the holds in the grant's own entry would end it: see [the note on authorising
writes](../authorising-writes.md).

Two cheaper ways were weighed on paper. Granting the other items first only moves the race, since the held item may need a
number too, and the batch would then be half done. Putting the hold back after a refusal cannot undo a closing that was a
revoke, and lets a held ticket work in between.

## Test

`WritesTest.norDoesOneThatMeetsALimitOnlyAfterItsTrial`, as an expected failure.

## Cost, and what is left

The hold that stays closed is one that the caller asked to close, for a consent that was given anew.
