# T26: a text stream is stored wrongly

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A text stream was stored in hexadecimal, a `Reader` failed on a second run, and an array of times failed.

## Cause
Only binary streams were copied for a second run. Every array was decoded in the search for tickets.

## Fix
Every parameter that the driver reads as it sends is copied, by its SQL type. Only arrays of text are searched.

## Test
`DriverIT.aParameterThatCanBeReadOnceOutlastsASecondRun`, and the test after it. It failed on 0.3.0, and passes now. The
finder's script now holds, with the tables that have no tickets declared.
