# H9: a repeated export call doubled records

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After an outage, a repeated `writeAll` left 23,500 rows twice in the finished file.

## Cause
A refused call kept what it had written.

## Fix
A call that fails is undone in a file, and cuts a response off if part of it had left. A stream that a failed `transfer`
has partly read is refused, since the file would otherwise get only its end.

## Test
`FileExportIT.callsThatFailHalfWayCanBeRepeated` failed with the jar of 0.3.0. Its script then exited with 0.
