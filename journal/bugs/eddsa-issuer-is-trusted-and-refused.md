# An issuer that signs with Ed25519 was trusted, and all its tokens were refused

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

Every sign-in got 401, and so did every request at the sidecar's gateway.

## Cause

The library lists the algorithm, but needs another library to verify it.

## Fix

`Signatures` chooses the keys itself, and gives Edwards keys to the JDK. It ignores a thumbprint in the header, which
the library wanted to find among the keys.

## Test

`IssuerTokensTest.anEdwardsKeySigns`, `aThumbprintThatTheKeysLackDoesNotMatter` and
`aSharedSecretInTheKeySetSignsNothing`.

## Cost, and what is left

Not timed.
