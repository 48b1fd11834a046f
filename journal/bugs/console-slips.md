# W7: a skipped page, a message on the wrong receipt, and an end date shown as a revoke

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A double click on "Next page" skipped 50 rows. A slow save's "Saved" replaced the warning of the receipt that was opened
next. A grant that ran out showed "a revoke of this grant", at the time of acceptance.

## Cause
The second page can arrive between two clicks. A save did not know which receipt was open when it ended. The console did
not know the requester `(end date)`.

## Fix
Only the first click of several counts, and a save speaks only in its own dialog. An ending by date shows that date, or
the span of the dates of the grants that ended with it, which is all that the receipt has.

## Test
`aDoubleClickTurnsOnePage`, `aSlowSaveLeavesAnotherReceiptsWarningAlone` and
`aGrantThatRanOutIsSaidToHaveEndedAtItsDate` in `ConsoleVerdictsIT` failed before the fix.
