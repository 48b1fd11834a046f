# Fixed: the console's report of erasure was not held against its bundle

## Who found it
A tester, a model, in [a breach day](../breach-day-check.md) with the real programs and Chromium.

## How it showed
A report was saved in the console, and the case then grew. Both verifiers passed that report together with the grown case's bundle, with status 0, though it said nothing
of the later revoke. Given the console's bundle alone, they did not look at its report at all.

## Cause
The verifiers [compare a report with its bundle](older-erasure-report-passes-for-the-case.md) only if it is named `BUNDLE.erasure.json`. The console called the two
`case-C.bundle` and `case-C.erasure.json`, since each button made its own name.

## Fix
The console derives the report's name from the bundle's.

## What is left
A report under another name is still verified by itself, and says through which receipt it goes. Comparing every report and bundle of one call would refuse a folder
that keeps earlier reports, which are true. A browser that numbers a second download also breaks the pair, and the manual says so.

## Test
`ConsoleBreachIT.aCaseIsFollowedToItsErasure`.
