# A new key without a new id was refused

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

An issuer with no `kid`, or the same one, replaced its key. Every sign-in got 401 for five minutes.

## Cause

The library fetches again only if no key matches the header.

## Fix

A signature that fails also causes a fetch, within the same two a second.

## Test

`IssuerTokensTest.aNewKeyNeedsNoNewId`.

## Cost, and what is left

While forged tokens use up those fetches, a new key can be refused for a second.
