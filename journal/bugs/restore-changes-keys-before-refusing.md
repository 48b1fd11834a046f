# `restore` replaces the keys before it refuses a later release's backup

## Who found it

A developer, a model, who gave a new backup to d8fc752b.

## How it showed

The command failed, but the cluster's authority had been replaced, and each node had data that blocked the next try.

## Cause

The history's format was first read after the restore, to count lost receipts.

## Fix

It is read with the other checks, before anything is changed.

## Test

`RestoredClusterIT.aBackupOfAnotherClusterOrOfALaterReleaseIsRefused`, which failed before the fix.
