# A confined token could not grant from a file

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`grant --file` of the token's own app got 403.

## Cause

The command keeps a record of each batch in the log, and those records were closed to confined tokens.

## Fix

Such a token reaches the records of files of grants, under keys that are hashed with its apps. It sees no other
caller's. Going without the records was rejected, since a repeat would then undo an end that had moved.

## Test

The probes of the two operations in `ConfinedTokenTest`.

## Cost, and what is left

Nothing limits how many such records a token writes, just as nothing limits its patients.
