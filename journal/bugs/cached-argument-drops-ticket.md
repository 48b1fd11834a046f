# A cached result held an argument's data without its ticket

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

A `@Cacheable` method took a row's text as an argument that was not in its key. A row that was made from a hit lacked
that row's ticket.

## Cause

The result was taken to follow from its key and the method's own reads.

## Fix

If an argument is not in the key, the tickets of the work that filled the entry count as a guess, and such a write must
state its own.

## Test

`JobsIT.aCachedResultThatMayHoldAnArgumentsDataIsNoKnownSource`. It failed before the fix under both versions of Boot,
and passes now.

## Cost

A new refusal.
