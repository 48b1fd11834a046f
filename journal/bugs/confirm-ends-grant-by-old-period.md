# A former period ended a confirmed grant

## Who found it

A tester, a model, who tried the fix for [corrected ends](second-confirm-keeps-later-end.md).

## How it showed

One file confirmed a grant. A second file had its former period, which ended in 2020, and the grant was revoked with
status 0.

## Cause

That fix took any passed end for a correction. Across files, nothing tells a correction from an earlier period.

## Fix

An end from before the gap now only holds the grant, and the command exits with 4. A later end cannot belong to a period
before one that has stood since then, so it still ends the grant.

## Test

`GapEvidenceIT` checks both. It had expected an end in 2021 to revoke, which was this bug, and now uses an end in the
gap.

## Cost, and what is left

An export that is split across files can hold a valid grant until the operator lifts the hold.
