# A backup drops pending roll calls

## Who found it

An independent tester, a model, left it as a lead.

## How it showed

On a restored cluster, the last receipts before the backup had no roll call.

## Cause

A backup waited for the seals of its revokes, and a roll call comes up to 1.5 s later.

## Fix

It waits for the roll calls too, and keeps them beside the seals.

## Test

`BackupTest`, which failed before the fix.

## Cost

A backup under load takes up to 1.5 s longer.
