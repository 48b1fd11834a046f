# A list left dates with the day first unguarded

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

`12-Dec-1980`, `1MAR` and `3 May` got no apostrophe.

## Cause

The pattern knew only a month's name with one number after it.

## Fix

It takes a number before the month, two after it and a time, and a time with AM or PM. The console's copy of the pattern
has the same change.

## Test

Six more names in `ListFileTest`. No spreadsheet was run.

## Cost

None.
