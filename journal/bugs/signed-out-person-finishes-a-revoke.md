# A person who was signed out finished a revoke

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A batch was begun and its issuer removed. The targets that followed 10 s later were revoked, and the reply was 401.

## Cause

The session was checked at the head and before the reply. The leader checked only withdrawals.

## Fix

A call carries its issuer and revision, and the leader refuses it if that issuer has changed. A node also checks the
token again once a body has come, which covers its expiry and a leader of 0.6.0.

## Test

`WritesTest.noneIsMadeIfItsTokenEndsInTheMiddleOfItsBody` and `aTokenThatExpiresInTheMiddleOfABodyRevokesNothing`.

## Cost, and what is left

One more look at the settings for each body, and one at the leader for each call of a person. Not timed.
