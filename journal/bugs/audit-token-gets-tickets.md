# A token for audits got working tickets

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

After a recovery, `POST /v1/recovery/grants` gave a token with only `audit` the ticket of every recovered grant.

## Cause

The listing serves both auditors and `recover apply`, and gave both what the command needs.

## Fix

It gives tickets only to a token that also has `grant` or `lookup`.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

`recover apply` and `recover finish --revoke` need one of those roles.
