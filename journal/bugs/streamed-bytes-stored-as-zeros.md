# T25: streamed bytes are stored as zeros

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A `ByteStreamWriter` in a statement that ran again was stored as zeros.

## Cause
Only binary streams were copied for a second run. The driver pads a writer that is used up.

## Fix
Every parameter that the driver reads as it sends is copied, by its SQL type.

## Test
`DriverIT.aParameterThatCanBeReadOnceOutlastsASecondRun`. It failed on 0.3.0, and passes now. The finder's script now
holds, with the tables that have no tickets declared.
