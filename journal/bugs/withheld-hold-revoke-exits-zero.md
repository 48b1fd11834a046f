# The revoke of another token's hold missed live grants

## Who found it

A model tester, on 5f0d401b.

## How it showed

`hold revoke` exited with 0 although a grant with an overlapping scope stayed live.

## Cause

A regression from [the fix that withholds another caller's target](lift-shows-anothers-patient.md). The command looked
for live grants of the patient `(withheld)`.

## Fix

The command says that it could not look, names the role that could, and exits with 4.

## Test

A case in `deploy/dist`'s `HoldsIT`, which was not run without the fix. The tester's script showed the bug.

## Cost

A token without the role `audit` always gets 4 for another token's hold.
