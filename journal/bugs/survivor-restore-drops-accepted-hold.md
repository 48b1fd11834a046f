# A restore dropped a bar that the survivor had

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A bar was accepted, and all nodes were killed. After a restore from the leader's data, which exited with 0, the barred
app got a ticket.

## Cause

Only a recovery used the requests that a survivor does not know to be committed.

## Fix

The first fix only named them, and exited with 4. The restored log now applies those that take access away, in its
founding entry. It commits between them, since a request cannot see the rows of its own entry. Lifts and settings are
named.

## Test

`RecoveryTest.aRestoredLogPlacesEveryHoldThatItsSurvivorWasUnsureOf` calls a new method, so it cannot run without the
fix. No test takes a snapshot in the middle of that entry. The tester's script holds.

## Cost, and what is left

It needs entries of version 6. Those requests get new ids.
