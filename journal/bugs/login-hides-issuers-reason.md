# `login` hid the issuer's reason

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

The issuer's client required PKCE. `login` said that the client must be public.

## Cause

The node dropped `error_description`.

## Fix

The node passes it on, and names PKCE. Sending a challenge was rejected: any node may collect a sign-in, so the verifier
would have to travel with the caller, and nodes of 0.6.0 would not send it.

## Test

`SignInTest.theIssuersOwnWordsAndPageReachThePerson`.

## Cost, and what is left

A client that requires PKCE still cannot be used.
