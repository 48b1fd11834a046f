# A recovery lost a hold on a grant that was revoked in its gap

## Who found it

A model tester of [an earlier fix](recovery-misses-some-holds.md), before its release.

## How it showed

A grant was revoked, given again and held in the gap. After `recover apply` it had no hold.

## Cause

Only the live grants of the recovered state got their holds back from a table.

## Fix

Ended grants get them too. That missed [the other orders](gaps-hold-beside-revoke-is-lost.md).

## Test

A case in `GapEvidenceIT`.

## Cost

It was not timed, and runs only in a recovery.
