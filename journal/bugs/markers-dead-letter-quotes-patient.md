# A deletion marker's dead letter quoted a row

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A listener failed on a marker with an exception that quoted a row. The letter had that text and no ticket.

## Cause

Only letters with data lost the headers that quote an exception.

## Fix

A marker's letter loses them too.

## Test

`JobsIT.aDeletionMarkersLetterQuotesNoRow`. It was written with the fix, and the tester's script showed the bug before
it.
