# A load that was run again refused the versions that it had begun to apply

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
An export had `versionId` and no `lastUpdated`. After a revoke, 600 patients consented anew. The load was killed and run again, and up to 250 of them got
no grant, with status 4.

## Cause
The [check for restamped permits](restamped-permit-undoes-revoke.md) compared a version's number with the record's. The record is written before the grant,
so the second run compared the version with itself.

## Fix
The record notes that a version came with a higher number. The note covers its `dateTime` too, so a copy with a new date does not get the benefit.

## Test
`WithdrawnAccessIT.aHigherNumberStillUndoesARevokeIfItsFirstRunStoppedBeforeTheGrant`, which was seen to fail without the fix.

## Cost
One more number in the patient's record for each such version. The format is unchanged.
