# A revoke failed a Batch reader that could skip nothing

## Who found it
An independent tester, a model, who tried to break [a new fix](restarted-batch-reader-skips-rows.md).

## How it showed
A step always read the first page of the unprocessed rows. It failed when a patient whose row was done was revoked.

## Cause
Every paging reader was taken to have an offset.

## Fix
A reader whose `getPage` gives 0 is not checked.

## Test
`WardIT.aBatchReaderThatStaysOnTheFirstPageGoesOnAfterARevoke`.
It was not run without the fix, and no cost was measured.
