# A write during another's replacement revoked a valid grant

## Who found it
An independent tester, a model, who tried the fixes for Consents on a real HAPI server.

## How it showed
Two of one patient's Consents, for two apps, were each replaced in one FHIR transaction, and both requests ran at once.
Both got 200. Of 40 patients, 37 lost a grant's tickets, and 2 were left with no grant. Sent in turn, none did.

## Cause
Before the commit, the record holds the old Consent as withdrawn and the new one as provisional, which gives nothing.
Any other run for that patient revoked every claimed grant that was not wanted, and so this one.

The missing grants had a second cause. One run found a grant live and had nothing to send. Another revoked it and saw
the record unchanged. The first then wrote its record, and never looked again.

## Fix
A run leaves a live grant alone if one Consent still gives it but for a provisional version, and another's provisional
version gives it too. The first fix asked instead whether the run's own versions take the grant away. A second tester, a
model, read that the deletion of a long-withdrawn Consent then still revoked it.
Letting a provisional permit keep the grant against every run would have been a leak, since a rolled-back permit stays
in the record. Not recording the withdrawal would have been one too, if the server died after its commit.

A run that has written a record now looks its wanted live grants up again, and starts over if one has ended. That costs
one more batch of lookups for each batch of patients whose records change.

## Test
`HapiJpaIT.anotherWriteDuringTheCommitOfAReplacementEndsNothing` forces the first order.
`WithdrawnAccessIT.aPermitThatRacesAnothersWithdrawalEndsUpWithItsGrant` sweeps the second, and failed in its 36th
round. Both failed before the fix. `aReplacementThatWasRolledBackKeepsNoGrantFromItsWithdrawal` checks the other side.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aPermitThatRacesAnothersWithdrawalEndsUpWithItsGrant`,
`anotherWriteDuringTheCommitOfAReplacementEndsNothing`. These passed on it: `aReplacementThatWasRolledBackKeepsNoGrantFromItsWithdrawal`.
