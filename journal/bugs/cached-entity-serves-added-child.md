# A cached entity served a child that was added to it

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A job added a new note to the collection of a cached chart. The cache served the note after its receipt.

## Cause

An entry watched its entities' tickets and lazy associations, but not the members of a loaded collection.

## Fix

A hit walks a value that holds entities again, and is a miss if their tickets differ.

## Test

`ChartsIT.aCachedEntityServesNoRevokedChildThatWasAddedToIt`. It was written with the fix, and the tester's script
showed the bug before it.

## Cost

A hit takes time in proportion to the entities in its value.
