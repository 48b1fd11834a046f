# A vanished Consent kept its later end

## Who found it
A model tester, on the fixes for release 0.6.1. Release 0.6.0 has it too.

## How it showed
An open-ended Consent was deleted, and replaced by one that ends. The whole export loaded with status 0, and the grant
outlived that end.

## Cause
A grant was held only if all of its permits were missing.

## Fix
It is held if those that last longest are missing. Shortening it was the other choice, but an end revokes, and the
export may only have skipped the longer Consent.

## Test
`ExportProofIT.aVanishedConsentLetsNoGrantOutlastItsShorterSuccessor`. It fails on the jars of 0.6.0.

## Cost
The valid, shorter consent gives no access until the deletion is loaded, or someone uses `--overrule`.
