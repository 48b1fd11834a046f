# W5: one patient's grants stayed under another's name

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a search, a date with no time and another patient were typed, and Enter was pressed. The first patient's grants
stayed.

## Cause
The browser's own validation stopped the form before the page's code ran, and the answer did not name its patient.

## Fix
The page checks the fields itself, drops the last answer and names the unfinished field. The heading names the patient.

## Test
`ConsoleVerdictsIT.anUnfinishedDateLeavesNoAnswerUnderAnotherName` failed before the fix, at its check of the heading.
