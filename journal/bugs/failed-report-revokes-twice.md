# C13. A report that failed had every row revoked twice

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A short report on a full disk failed after the summary. The same command then ended a consent that had been given since.

## Cause
The progress file was deleted before the report was closed.

## Fix
It is deleted only once the report is closed and the summary has been written.

## Test
`BulkResultsIT.aRunWhoseResultIsLostFailsAndResumes` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.
