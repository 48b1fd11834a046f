# A repeat with `--extend` replaced an end that was moved after it was named

## Who found it
A model tester.

## How it showed
A run named a grant's earlier end, and the patient then moved that end earlier still. The repeat with `--extend` removed
her new end, with status 0.

## Cause
[The batch's record](repeated-grant-file-undoes-later-end.md) said which rows were named, but not with which ends.

## Fix
Format 2 of the record keeps the end with which each row was first named. A repeat extends only from that end. It also
compares the end in the log's answer, since a patient may move one after the lookup.

## Wrong guesses
The first design kept one digest for the batch. One moved end would then have stopped all its named rows, and the
remedy, `--again`, would have removed that end too. It was not built.

The fix waited a while because `BulkResultsIT`, `ConsentIT` and `EndDatesIT` had failed with it, with nine classes on six
cores. Their logs show that none had reached the changed code. All three failed in `fenceline up`, whose question to the
nodes got no answer within a second. In a second run, `theFirstLeaseAfterAnOutageHoldsEveryOverdueRevoke` got no ticket
for a grant that it sends through the client, with an end 6 s away. That end had most likely passed. With at most two
classes on three cores, all three pass unchanged.

## Test
In `InterruptedGrantsIT`, `aRepeatThatMayExtendLeavesAnEndThatWasMovedAfterItWasNamed` was the expected failure.
`aFullBatchOfNamedRowsIsExtendedButForTheOneThatMoved` and `aRecordThatLacksTheNamedEndsExtendsOnlyAnew` are new.

## Cost
A record grows by about 11 bytes for each named row. Rows that an earlier release named need `--again` with `--extend`.
A command that knows only format 1 refuses to repeat a file that this one has run. Nothing was timed.
