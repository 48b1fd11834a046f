# A Consent that got its id as it was stored still had no grant

## Who found it
A model tester. [Another page](stored-consent-lacks-grant.md) has the related fixes.

## How it showed
A plain HAPI server gave a Consent its id only as it stored it, and then stopped. The Consent got no grant.

## Cause
The log's note of the write had no id, so there was nothing to read the provider by.

## Fix
`PostedConsents` searches the provider by patient for a Consent that says the same, whose id the log does not know, and
that is not stamped before the write. [Some cases are left](stored-consent-lacks-grant.md#a-consent-that-had-no-id).

## Test
`HapiServerIT.aConsentThatHadNoIdWhenItsServerDiedGetsItsGrant` failed without the fix.

## Cost
Each server makes about 22 searches for such a write that is never found. Nothing was timed.
