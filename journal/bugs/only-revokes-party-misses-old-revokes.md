# A stock receiver's cursor passed events that it never got

## Who found it

A tester, a model, on the programs of 0.6.0. The audit had the revoke of a whole app.

## How it showed

A receiver with `only_revokes` got none of the revokes of whole patients that 0.5.1 had accepted. Its cursor passed
them, and nothing was logged.

## Cause

The transmitter dropped each event that such a receiver cannot take, and the manual said that a cursor shows what a
party was told.

## Fix

Each such event is added to `NAME.untold` and synced before the cursor may pass it. So is the revoke of a whole app,
which is sent but names no user. Holding the cursor back was the other way, and would have kept later revokes from the
party until an operator acted.

## Test

`OutboxTest.whatAStockReceiverCannotTakeIsListedBeforeItsCursorPasses`.

## Cost

A line for each hold and lift of such a receiver's app, and a sync for each page that has any.
