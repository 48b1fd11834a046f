# T16: verify misses a table behind a view

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A table that was never protected passed, and was read through a view.

## Cause
Only tables that the role had rights on were listed.

## Fix
The list follows views, and knows `varchar[]` tickets too.

## Test
`SetUpIT.aRunningServiceReadsNoRowThroughWhatWasJustMade`. It failed on 0.3.0, and passes now. The finder's script now
holds.
