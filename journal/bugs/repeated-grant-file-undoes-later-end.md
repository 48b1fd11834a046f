# A repeated file of grants undid an end that had been moved

## Who found it
A model tester, on release 0.5.0.

## How it showed
A patient extended her grant, and the repeat moved the end back with exit status 0.

## Cause
Grant files kept no record, on the belief that a repeat changes nothing.

## Fix
The log keeps a record of each batch that has set ends. A repeat leaves live grants alone and names those whose ends
differ. `--again` sets them anew.

## Test
`BulkResultsIT.aRepeatedFileOfGrantsMovesNoEndBackUnlessItIsMeantAnew`. I made no run without the fix, and had no time
to rerun the tester's script.

## What failed, and wrong guesses
A key derived from the rows would also have kept a repeat from granting rows that a hold had refused.

## Cost
Such a batch takes two more calls, whose time was not measured. The role `grant` may write records under `Grant/`. A run
that dies between a batch and its record still sets those ends twice.
