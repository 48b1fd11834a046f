# The repeat of a grant that a hold had refused was answered wrongly

## Who found it

Two testers, both models, on the unchanged programs of 0.5.0.

## How it showed

A keyed grant got 409 under a hold. After the lift its repeat got 400, "the grant's end has passed". If someone had
granted it meanwhile, it got 200 although its end was not stored.

## Cause

A key remembered only the items that had named an early epoch.

## Fix

From version 6 of the entries, a key also remembers which hold refused which items. The repeat gets 409, and is told to
use a new key.

## Test

`RepeatedCallsTest`.

## Cost

It needs version 6 of the entries, and a key's row is larger. It was not timed.
