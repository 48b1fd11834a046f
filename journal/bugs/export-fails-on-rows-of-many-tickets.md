# An export failed on rows of many tickets

## Who found it

A model tester, on the running programs of 0.5.0 (SC7).

## How it showed

500 rows of 40 tickets each always failed at the guard's limit of 16,384.

## Cause

A batch was limited by its items alone.

## Fix

`Batches` also ends an attempt at 2,000 tickets, which mends `putAll` and its other users too.

## Test

`FileExportIT.rowsOfManyTicketsEachAreWrittenInOneCall`, which failed on 0.5.0's jars.

## Cost

`putAll` uses smaller transactions for rows of more than four tickets.
