# Open: a history of wide positions is slow to read

## How it showed
`EveryRequestIT` showed it while it was being written. After many hundreds of holds and lifts of a patient with 10,000 apps, none of 64 reports of erasure without a case was answered within 30 s, on four crowded cores.
No lease was lost. The test now asks for the report of one case, which is served.

## Cause
I believe, and did not measure, that the search for the last revoke reads each of those chunks from the store, at 1.3 MB each. The apps' names are in the same record as the revokes, though only the stream decodes them.

## What is left to try
Store the names in a record of their own, as numbers. That changes the history's format. A search should also count bytes among its steps.

## Test
There is none.
