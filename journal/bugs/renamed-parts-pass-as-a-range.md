# Open: a shortened case passes as a range once its parts are renamed

## Who found it

A reader of the manual, a model.

## How it showed

By reading [the fix for a missing end](zip-without-an-end-passes-for-case.md). Such a file verifies with status 0, and with
the warning that it may be only part of the case.

## Cause

A part's name is not signed, and what is left is a true proof of a shorter time.

## Fix

None. Whoever may export can ask for that range outright, so signing the name would not help. Only an auditor's option
that demands the whole case, or a refusal of every range, would end it.

## Test

None as an expected failure. A row of `CaseFilesIT` shows that such files verify with the warning.
