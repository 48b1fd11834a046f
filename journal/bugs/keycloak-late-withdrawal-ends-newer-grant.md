# A withdrawal that Keycloak sent late revoked a newer consent

## Who found it
A model tester, on release 0.5.0.

## How it showed
After a cut healed, the stored withdrawal revoked a grant that a later FHIR Consent had given.

## Cause
The row had no time, and its revoke no condition.

## Fix
The row has its time. If it is over 6 s old and the log lists a later grant, the older grants are revoked one by one and
the later ones are held. They are not left usable, since the two clocks may differ.

## Test
`OAuthIT.aWithdrawalThatIsSentLateEndsOnlyWhatWasGrantedBeforeIt`. I made no run without the fix, and had no time to
rerun the tester's script.

## Cost
Each withdrawal needs one listing first, whose time was not measured. A cut that begins between the listing and the
revoke still has the old result.

## A cut between the listing and the revoke

### Cause
The revoke that followed the listing had no condition, and `only` could not describe several grants.

### Fix
`only=granted-by.MILLIS` lets the log check that a wide revoke ends nothing newer than the listing. If it refuses,
Keycloak lists again. An older log always refuses, and gets one revoke for each ticket.

### Test
`LateWithdrawalIT`. I made no run of it without the fix. The path for an older log has no test of mine.

### Cost
Entries of version 6 have one more form of `only`.
