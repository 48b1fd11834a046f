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
An imported consent that no token has used stays open as `unused-consent-ends-newer-grant`. Nothing records whether the live grant was loaded for that
consent or came later, and sparing it would leave a migrated grant live after its user was unlinked.

## Test
`KeycloakGrantsIT.aConsentWhoseGrantHadEndedTakesNoNewerOneWithIt` takes all five ways. `aScopeThatIsTakenOutEndsItsGrantWhoeverGaveThat` checks the
other side.

## Cost
These revokes wait until every log node that Keycloak may ask is upgraded. A consent that no token has used has no ticket, so it still revokes by
name.
