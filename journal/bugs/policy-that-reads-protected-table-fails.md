# A policy that read a protected table failed

## Who found it

A model tester, on the running programs of 0.5.0 (OU6).

## How it showed

A read of the table with that policy failed with `42501` on `team_stored`.

## Cause

`protect` bound views and functions to the new view, and no policies.

## Fix

`definitions_on` now gives policies too, for `protect` and for migrations. The policy then sees only live rows.

## What the fix broke

A model tester found that each migration then deadlocked the readers of the table with the policy, since `ALTER POLICY`
locked it last. `lock_all` now takes such tables first. The same test has that case.

Every migration also failed if that table had another owner. Such a policy was then left alone, which was
[a bug of its own](anothers-policy-fails-on-protected-table.md).

## Test

`ValidWorkIT.aPolicyThatReadsAProtectedTableSeesItsLiveRowsAlsoAfterAMigration`, which failed on 0.5.0's jars.

## Cost

A migration also locks the table that has the policy. A table that is already protected is
mended by its next migration.
