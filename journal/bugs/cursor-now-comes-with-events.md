# The cursor of the present came with events

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

Under load, about one page in ten of `after: now` had events.

## Cause

The position was read once for the cursor and again for the page.

## Fix

That page has room for no receipt.

## Test

`WatchTest.theCursorOfThePresentComesWithNoEventEvenUnderLoad`.

## Cost

None.
