# A mark that had been enabled refused valid inserts

## Who found it
An independent tester, a model.

## How it showed
After `ENABLE TRIGGER USER`, a new row could not take a revoked row's key in a table that is purged only on request.

## Cause
The mark is a disabled trigger, and once enabled it passed for one of the owner's.

## Fix
It is left out by its name.

## Test
`PurgeIT.aMarkThatWasEnabledIsNoTriggerOfTheOwners`, which failed before.
