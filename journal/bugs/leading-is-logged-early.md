# A4: "leading" is logged before the node leads

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

The line came up to 5.7 s before the node served.

## Cause

It was written when the library had handed over the last entry, and not when that was applied.

## Fix

That line now says "elected", and the core logs "leading" when it takes office.

## Test

`LeadingLineTest` requires that only the thread which applies the entries writes that line. It was not run without the
fix.
