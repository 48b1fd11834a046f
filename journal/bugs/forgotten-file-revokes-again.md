# A finished bulk revoke was forgotten, and ended newer consents

## Who found it
An earlier developer, a model, listed two cases as limits. A reader of the code, also a model, found the third.

## How it showed
A file was revoked, a patient in it consented anew, and the file was run again without `--again`. The new grant was ended with status 0 if the
second run had a token of another name, if 20 million keyed revokes lay between, or if the first run had been given `--again`.

## Cause
Only idempotency keys remembered a finished file. They belong to a token's name and expire, and a run with `--again` uses random ones.

## Fix
The log keeps a record for each batch, in the store that Consents use, under the cluster's id and the digest of the rows and the case. It is written
before the batch is sent, and again with the first receipt. A batch that was left between the two is sent again under its key if the token has the
same name and under 10 million revokes have passed. Otherwise the command looks for its first and last receipts, and sends it only if they are not there.

Sharing keys between tokens would have changed what replicas compute, and left the expiry. Using up the usual key in a run with `--again` would have
mended only the third case.

## Test
In `BulkResultsIT`, `aFileThatAnotherTokenRepeatsEndsNoLaterConsent` and `aFileThatWasFirstRunWithAgainEndsNoLaterConsent` were seen to fail without
the fix. `anotherTokenSendsABatchInDoubtOnlyIfItWasNotAccepted` covers the search. No test makes 20 million revokes, but these use no earlier key.

## Cost
Two small writes for each batch, whose time was not measured, and a row for good. Records are no longer refused while revokes queue, since a revoke
now waits for them. A token that repeats another's file needs the role `audit`, or it gets 403.
