# A hold that timed out was placed twice

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

`hold place` and `revoke --bar` took effect, timed out, and said "it is safe to ask again". The repeat placed a second
hold.

## Cause

The client gave every query that advice, although these calls had a key that the caller had never seen.

## Fix

Such a call names its key until it is accepted, and its receipt afterwards.

## Test

`UnansweredCallsTest` checks the key. The tester's script, which passes, checks the receipt.

## Cost

None is known. It was not timed.
