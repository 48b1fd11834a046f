# A receiver of a misspelt app passed for told

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

A receiver was registered for `Diary`. The app `diary` was revoked, and the cursor reached that receipt with no event
sent.

## Cause

An app that does not exist has an empty stream, like a quiet one.

## Fix

No call of the role `audit` says cheaply whether an app exists, and an app may well be registered before its first
grant. So a new receiver's cursor stays where it began until an event covers a grant of its app. The place in the stream
is kept in a file of its own meanwhile, and the process logs why.

## Test

`OutboxTest.aReceiverCountsAsToldOfNothingUntilItsAppIsKnownToExist`.
`aCursorFromAnUnknownHistoryGivesAGapAndThenEverything` now begins with an event.

## Cost

None.

## What is left

A receiver that 0.6.0 has already run is taken to have the right name.
