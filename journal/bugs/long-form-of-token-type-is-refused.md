# The long form of a token's type was refused

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

A token whose `typ` was `application/at+jwt` got 401.

## Cause

Only the short forms were listed.

## Fix

Both forms pass, in any case of letters.

## Test

`IssuerTokensTest.eachSpellingOfItsTypeIsTaken`.

## Cost, and what is left

Not timed.
