# A second name for an issuer shadowed the first

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

With two names for one address and audience, `login --issuer staff` gave a person the other name's wider roles, or 403.

## Cause

The exchange took the first name that matched the token, and forgot which was asked for.

## Fix

Such a second name is refused. A sign-in that names an issuer is judged by that one, which also covers a token with two
audiences and a pair that 0.6.0 has let in. Refusing every ambiguous token was rejected, since it would have stopped
hosts that enrol today.

## Test

`SignInTest.aSecondNameForTheSameAudienceIsRefused` and `aSignInAtOneNameIsJudgedByThatName`.

## Cost, and what is left

Two administrators can still make such a pair in the same moment. A token that names no issuer then goes to the first.
