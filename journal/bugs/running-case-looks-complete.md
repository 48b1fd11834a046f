# R4, first half: the console called a running case complete

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
While a file of 25,010 rows was being revoked, the console showed a green "Complete" at 5,000, beside the button that
saves the bundle.

## Cause
The console took "no receipt is pending" for "the case is over". The log cannot know how long a file is.

## Fix
It says "Complete so far", is never green, and tells the reader to compare the count with the file. Waiting for the
count to stand still was turned down, since an interrupted run stands still too.

## Test
`ConsoleVerdictsIT.aCaseIsCompleteOnlySoFar` failed before the fix. `ConsoleCaseIT` expects the new words.
