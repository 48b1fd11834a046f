# A node's own copy of old history could rot unseen

## Who found it

A model tester gave the lead, and a model fixer reproduced it.

## How it showed

One bit of the node's copy was flipped, and a scrub passed over it. When the storage's copy was then lost, that node
could not repair it.

## Cause

A scrub read the storage's copy in full, but only opened the node's own.

## Fix

Whenever an era is read in full, so is the node's own copy, which is written again if it is damaged.

## Test

`ArchiveTest.aScrubMendsRotInTheNodesOwnCopy` failed without the fix.

## Cost

A node with no archive reads one more era in each scrub, which comes every ten minutes. Not timed.
