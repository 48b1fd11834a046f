# An older export gave a withdrawn grant again

## Who found it
A model tester, on release 0.6.0. `ConsentModelIT` had failed for this cause on seeds 3 and 5 since before that release.

## How it showed
After a whole export had revoked a grant, an older one gave it again by a Consent that had since been deleted and was
never loaded.

## Cause
The record remembered versions, and not what an export had lacked.

## Fix
The record keeps the age of the last whole export that took anything away. A permit of a withdrawn grant that first
arrives in older files gives nothing, until an export that is no older has it.

## What failed
At first every run was as old as its newest Consent of any patient. One patient in each of seeds 3 and 5 was still
revoked twice. I guessed at drafts that name no patient, which was wrong. Printing those two histories showed an
incomplete page that mixed days, so a partial file's permit now has only its own time.

## Test
`ExportProofIT.anOlderExportGivesNoWithdrawnGrantAgainByAConsentThatWasDeleted`. It fails on the jars of 0.6.0. The
model's test of exports of any age is unchanged, and passed on seeds 1 to 5.

## Cost
A backdated Consent without `meta` in a partial file can wait for the next whole export. The command names it.
