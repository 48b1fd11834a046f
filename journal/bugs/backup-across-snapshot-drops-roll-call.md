# A backup loses a roll call if its node takes a snapshot meanwhile

## Who found it

An independent tester, a model, on the running programs.

## How it showed

A follower was paused while its backup waited for a roll call, and caught up by a snapshot. The backup succeeded, and the
restored cluster had no roll call for a receipt that it kept.

## Cause

The backup gathers late seals and roll calls from the ledger's events. A snapshot skips events, and the next roll call
was taken for the awaited one.

## Fix

Loading a snapshot fails every backup that still waits, and says to try again.

## Test

`BackupTest.aBackupFailsIfItsNodeSkipsTheEntriesThatItWaitsFor`, which failed before the fix. The tester's script
exits with 0, although in that run the roll call reached the node before the snapshot.
