# C13. A refused run emptied the report of the one under way

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The first run exited with 0, and its report lacked 2,661 of 40,000 rows.

## Cause
The report was opened before the progress file was locked.

## Fix
The progress file comes first. The report is locked too before it is emptied, which covers dry runs and grant files.

## Test
`BulkResultsIT.aRunThatIsRefusedLeavesTheReportOfOneThatIsUnderWay` failed on release 0.3.0, and passes now. The script that first showed the bug now
exits with 0.
