# A node with a fast clock said that an end had passed

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

A held grant with an end in 30 minutes got 400 from a follower whose clock was an hour ahead, and 409 from the others.

## Cause

The ledger gave no reason for a refusal, so the API guessed one with `Instant.now()`.

## Fix

The ledger states its reason, and the API reads no clock. It still infers one for an older leader, from the answer
alone.

## Test

The tester's script passes. In `FastClockTest`, the log refuses a grant for a hold although its end has passed by the
API's clock. That test came later, and was not run without the fix.

## Cost

None is known. It was not timed.
