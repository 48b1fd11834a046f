# A malformed sign-in flooded the log

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A token whose header was the JSON `null` got 500 and logged a stack, which came to 4 MB in 10 s.

## Cause

The library throws a `NullPointerException` for it.

## Fix

`IssuerTokens.parse` is the one reader of tokens, and turns any failure of the library's into a refusal. Those are
counted past 50 a second.

## Test

`IssuerTokensTest.aMalformedTokenIsOnlyInvalid`.

## Cost, and what is left

Not timed.
