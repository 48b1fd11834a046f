# F8. A command whose output was lost exited with 0

## Who found it
An independent tester, a model, from a public report about another system.

## How it showed
With standard output on a full disk, four commands exited with 0.

## Cause
Nothing asked the stream whether it had failed.

## Fix
Every command checks that before it exits, and gives status 2.

## Test
`BulkResultsIT.aRunWhoseResultIsLostFailsAndResumes` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.
