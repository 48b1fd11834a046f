# A restart forgets damage in the archive

## Who found it

An independent tester, a model, left it as a lead.

## How it showed

After a restart, a node reported no trouble although every copy of a file was damaged. It would have done so until its
scrub came to that file again.

## Cause

The trouble was kept in memory, and an ordinary round only opens each file.

## Fix

A node that finds no sound copy leaves a file `.unsound` beside each. Every node reads such an era in full in each
round, and the repair removes the files.

## Test

`ArchiveTest.aRestartDoesNotForgetThatEveryCopyIsDamaged`, which failed before the fix.
