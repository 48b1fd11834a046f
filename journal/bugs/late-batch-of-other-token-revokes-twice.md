# A batch that arrived late revoked again after a colleague had finished the file

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
One operator's batch was held up in the network, and the command gave up. Another ran the same file with a token of another name. A patient consented
anew, and the first batch then arrived and ended that consent.

## Cause
The second run found no receipts, and sent the batch under a key of its own. Keys belong to a token's name, so nothing stopped the first request.

## Fix
The second run sends a batch that is in doubt under the first run's key, and names that key's owner. The log then takes whichever comes first. Only the keys
of files can be used so, and only with the role `audit`. Sharing all keys of files was weighed, but no file could then have been revoked during an upgrade.

## Test
`BulkResultsIT.anotherTokenSendsABatchInDoubtOnlyIfItWasNotAccepted` now sends the late batch too. `MixedReleasesTest` checks that no older leader is
passed such a request.

## Cost
A new field in version 5 of the entries, and a parameter. Until the leader is upgraded, only a token of the same name or `--again` can finish such a batch.
