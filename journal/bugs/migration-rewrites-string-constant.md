# A migration changed a string constant in a view

## Who found it

The page of [an earlier fix](function-of-row-type-is-lost.md) admitted it, and a tester, a model, showed it.

## How it showed

Any migration changed `'db::results_stored'` to `'db::results'` in the views and functions that read the table.

## Cause

`with_cast_to` replaced the cast's text wherever it stood in a definition.

## Fix

It now cuts the text into constants, quoted names and the rest, and replaces only a whole token. That is enough because
the server wrote the text: it has no comments or dollar quotes in a body that depends on a table, and it doubles each
quote.

## Test

`RowTypesIT.aMigrationLeavesTextsAndNamesThatLookLikeTheCast`.

## Cost

None was expected, and none was timed. A definition that an earlier migration changed stays changed.
