# A grant outlived the exception that spared it

## Who found it
A model tester, on release 0.5.0.

## How it showed
A patient opted out except for one app until a date. That app's older grants were live after the date.

## Cause
A denial kept its exceptions without their ends, and nothing runs at that date.

## Fix
The ends were already on record, in the same Consent's permits, so no format changed. `Decisions` limits older permits
by them. `SparedGrants` does so for grants by other means, and remembers their own ends, or else a renewed exception
would still have cost them their tickets.

## Test
`IncompleteKnowledgeIT.whatOnlyAnExceptionSparesEndsWithIt` and `aSparedGrantFollowsARenewalAndGetsItsOwnEndBack`. I saw
the failure on the jar of 0.5.0. The tester's script now holds.

## What failed, and wrong guesses
The model in `ConsentModelIT` had the same mistake, and I corrected it myself, so it is no independent check. It then
showed that a restamped copy which would move such an end was not named.

## Cost
The log lists the grants of each patient who has an exception, at each of their loads. The time was not measured.
