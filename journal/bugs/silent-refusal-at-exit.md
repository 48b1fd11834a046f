# S11: a refusal at exit was silent

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A write in a shutdown hook was refused with no log line.

## Cause
The report went to a logging library that had stopped. Reports also ceased for good after 1,000 destinations.

## Fix
Once the JVM is exiting, reports go to standard error. Past 1,000, files are reported by directory, and other
destinations as before.

## Test
`OpeningIT.refusalAtExitIsPrintedAsTheLogMayHaveStopped` and `reportsGoOnAfterAThousandTemporaryFiles` failed with the
jar of 0.3.0. Its script then exited with 0.
