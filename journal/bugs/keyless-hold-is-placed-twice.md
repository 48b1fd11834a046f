# A hold that was sent twice without a key was placed twice

## Who found it

A reader of the code and the manual of 0.5.0, a model.

## How it showed

A caller that retried knew only the second id, so its lift left the grants held.

## Cause

Only a key made a request a repeat.

## Fix

A hold or a bar without a key now counts as the repeat of an open one with the same target, case, reason, requester and
rank. The ledger decides, from version 6 of the entries on, so two copies that arrive together place one hold too.

Refusing such requests would have broken callers that follow the manual. A key made from the request's content would
have kept the same hold from ever being placed again. A caller that wants two equal holds must now send two keys. A copy
that comes after the lift is a new hold, which destroys nothing unless it is a `(withdrawn)` one that stays for its day.

## Test

`HoldCallsTest.aRequestThatIsSentTwiceWithoutAKeyPlacesOneHold` failed without the fix.

## Cost

It needs version 6 of the entries. It was not timed.
