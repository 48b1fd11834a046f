# After a restore, a report said that all stores had erased

## Who found it

A tester, a model, who followed only the manual.

## How it showed

A store was declared after the backup. After the restore, the signed report said "1 of 1 stores had erased", and named
no gap.

## Cause

Bundles and lists had each been given the log's gaps, and the report had not.

## Fix

Format 2 of the report signs the gaps, and both verifiers and the console say that stores and revokes of those times are
missing. The verifiers also refuse a report beside a bundle of another history, whose ids cannot be compared.

## Test

`ErasureIT.aRecoveryMayHaveLostAResetSoEveryStoreMustStateItAgain` reads the gap, and removes it to see the report
refused.

## Cost

An auditor needs this release's verifier for a new report. A bundle from before a restore must be exported again to go
with a later report.

## What is left

No test holds a report against a bundle of another history.
