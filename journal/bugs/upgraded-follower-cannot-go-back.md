# O14, K34: an upgraded follower cannot go back, and refuses calls

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

After one snapshot it no longer started on the old release. Until it led, it answered calls with 503.

## Cause

The history was always saved in the newest format, and no call was passed to an older leader.

## Fix

It is saved in the oldest format that can hold it. Calls are passed to a leader of 0.3.0, without their keys, which only
the newer nodes would heed.

The rest is the known issue `upgrade-cannot-be-undone`, and no fix for it was tried. An upgraded leader would have to go on
writing the old entries until an operator ended that, which is a new command. Until then the fixes that need the new
entries would be off, among them those for late grant calls and short bundles.

## Test

`SnapshotTest` and `MixedReleasesTest` have one test each, which were not run without the fix. In one run on real
programs, a follower ran this release, took a snapshot and went back to 0.3.0, and then all three nodes were upgraded.
Meanwhile 636 revokes all got complete receipts, with a longest gap of 1.8 s on a busy machine. The tester's script
exits with 0, both back to 0.2.0 and back to 0.3.0.
