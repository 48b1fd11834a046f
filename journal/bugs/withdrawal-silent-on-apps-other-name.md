# A withdrawal ignored its app's other name

## Who found it
A model tester, on release 0.5.0.

## How it showed
It exited with 0 beside a live grant to `Diary`, or to the very reference that it gave.

## Cause
Only denials used both names, and an inactive Consent's second name was thrown away.

## Fix
A withdrawal reaches a name that any of the patient's Consents links to its app. From a part of an export it only holds
that grant, since a replacement would not give it back. A grant whose app or scope is merely alike is named.

## Test
`IncompleteKnowledgeIT.aWithdrawalNamesAGrantThatIsSpeltAlike` and
`aWithdrawalReachesItsAppsOtherNameUnlessItIsReplaced`. I saw the failure on the jar of 0.5.0. The tester's script now
holds.

## What failed, and wrong guesses
I dropped the idea of listing the second name among the withdrawn grants. A replacement would then have revoked that
grant.

## Cost
Each patient with a withdrawal costs one listing, whose time was not measured. A grant that is only alike is not held.
