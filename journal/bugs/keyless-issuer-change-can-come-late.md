# Open: a change of an issuer that has no key can come late

## Who found it

A fixer, a model, while [giving that call a key](late-trust-brings-removed-issuer-back.md).

## How it showed

It was not run. It is that bug, for a caller that sends no key.

## Cause

Without a key, a late copy is the same request as a new one.

## Fix

None. Requiring a key would break the command of 0.6.0 and any program that follows its manual.

## Test

None.

## Cost, and what is left

Upgrade the command, and send an `Idempotency-Key`.
