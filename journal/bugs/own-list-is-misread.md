# Our own list was misread as a bulk file

## Who found it

Two testers, models, each by itself. The other's script is `own-list-is-not-revoked`.

## How it showed

`affected` writes the id 000501 as `'000501`. `revoke --file` on that file left those grants live, and `verify --rows`
called rows of the case's own list NOT REVOKED.

## Cause

The writer knew of the mark and the reader did not.

## Fix

`TextMark` owns both. A table with a list's five columns loses one leading apostrophe from each name. In any other
table, a cell that a list would have marked just so could be either name, and is refused with the remedy. `'t Hart` is
no such cell. JSON rows are taken as they are.

## Test

`BulkFileTest.aListOfTheAffectedGivesExactlyItsNames` and `aCellThatWasCopiedFromAListIsRefusedIfItCouldBeEitherName`.

## Cost

A patient whose id really is `'007` needs a JSON row.
