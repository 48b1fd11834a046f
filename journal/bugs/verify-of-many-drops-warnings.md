# `verify` of several files dropped its warnings

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

With two receipts, the command printed neither an absent component nor the recovery's gap.

## Cause

The short line had its own list of warnings, with one entry.

## Fix

It takes the sentences of the long form. The tester's script failed on the first try, whose sentence said "not
registered" and never "absent", as the title and the other verifier do.

## Test

`GapEvidenceIT` checks the gap. It was not run without the fix. The tester's script holds.

## Cost, and what is left

The lines are longer.
