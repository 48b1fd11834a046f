# A copy of a finished file ended newer consents

## Who found it
A developer, a model, as the cost of [another fix](new-file-passes-for-old-one.md).

## How it showed
A file was revoked, a patient in it consented anew, and a copy of the file was run under another name. The new grant was ended, with status 0.

## Cause
A copy and a new list of the same patients have the same bytes under a new name, and the command guessed that it had a new list.

## Options
- Guess "copy", which was built once. A new list then revoked nothing, under a summary that said "revoked".
- Guess "new list". That ends a consent for good on a doubt.
- Hold the grants instead. That is safe both ways, but a hold needs a case and an upgraded fleet, and stops a valid consent until someone looks.
- Refuse, which an [earlier entry](renamed-file-revokes-again.md) rejected because a new list's access stays live. That overlooked that a refusal
  is no accepted revoke: the caller is told that nothing was done, and how to do it.

## Fix
The command refuses, with status 1 and before it sends anything, and names `--again`. The log notes which name first sent each set of rows under each case.
Three conditions keep the refusal rare: that name really sent a batch, this file has sent none, and a row covers a live grant now. A script that gives
each withdrawal its own case never meets it.

## Test
`BulkResultsIT.aCopyUnderAnotherNameEndsNoLaterConsent` was an expected failure. Two tests that ran the same rows under a new name now expect the refusal,
and then the revoke with `--again`.

## Cost
One more record for each set of rows, and two small requests before the first batch. Only a suspected copy is previewed in full.
