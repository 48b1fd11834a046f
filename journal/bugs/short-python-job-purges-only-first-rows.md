# A short Python job purged only a table's first rows

## Who found it

A model tester of [an earlier fix](python-never-purges.md), before its release.

## How it showed

Revoked rows further on in the table stayed stored, however often the job ran.

## Cause

Its exit stopped the scan, which it had already recorded as a sweep.

## Fix

It scans on for 4 s, and records only a whole sweep.

## Test

The end of `PythonIT.revokedRowsArePurgedAndNoOthers`.

## Cost

An exit can wait 5 s. A table that takes longer needs `fenceline purge`, and a warning says so.
