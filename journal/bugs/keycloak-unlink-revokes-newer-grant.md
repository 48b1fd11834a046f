# Unlinking a guardian revoked the patient's newer grant

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A guardian's grant had been revoked, and the patient had consented anew. Clearing the guardian's attribute revoked the patient's own grant. Renaming
or deleting a client or a scope did the same to a portal's newer grant.

## Cause
The outbox revoked by name, although the row's ticket had died epochs ago.

## Fix
A revoke that is not the user's own No keeps its row's ticket, and the log refuses it if another is live. See [the design](../late-revokes.md).
An imported consent that no token has used was [fixed later](unused-consent-ends-newer-grant.md).

## Test
`KeycloakGrantsIT.aConsentWhoseGrantHadEndedTakesNoNewerOneWithIt` takes all five ways. `aScopeThatIsTakenOutEndsItsGrantWhoeverGaveThat` checks the
other side.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it: `aConsentWhoseGrantHadEndedTakesNoNewerOneWithIt`.
These passed on it: `aScopeThatIsTakenOutEndsItsGrantWhoeverGaveThat`.

## Cost
These revokes wait until every log node that Keycloak may ask is upgraded.
