# A thief's issuer outlasted the steps after a theft

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

After all four steps, an issuer that the thief had trusted still earned a token with the role `admin`.

## Cause

Trust was tied only to the authority, which those steps keep.

## Fix

An issuer is trusted only under the token key of its time. The key's digest is in the issuer's JSON and not beside the
authority, so that nodes of 0.6.0 still read the setting.

## Test

`RestoredSignInsIT.anIssuerDoesNotOutlastTheTokenKey`.

## Cost, and what is left

Each issuer must be trusted again after a new token key. One that 0.6.0 trusted has no digest, so the manual's step 3
covers it.
