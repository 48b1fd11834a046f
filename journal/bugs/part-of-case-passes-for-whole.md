# Part of a case passed for the whole

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A bundle with `--until` had one of four revokes. The Node verifier named no range, and said that the signers knew of no
other revoke.

## Cause

It never printed the selection, and both verifiers stated the tally without it.

## Fix

Both say of which case and range the tally speaks.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

Only words changed.
