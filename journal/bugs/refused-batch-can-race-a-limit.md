# Open: a batch can close a hold and then meet a limit

## Who found it

A fixer, a model, while [having such a batch tried first](refused-batch-closes-holds.md).

## How it showed

It was not run.

## Cause

The trial, the closing and the grant are three steps, and another caller can use up a limit between them.

## Fix

None. Closing the holds in the grant's own entry would end it: see [the note on authorising
writes](../authorising-writes.md).

## Test

None.

## Cost, and what is left

The hold that stays closed is one that the caller asked to close, for a consent that was given anew.
