# Which change of a Keycloak consent may grant

## The problem
The provider granted every scope that was new in an update of a consent, in the epoch that stood at that moment. Both halves were wrong. Keycloak reads a consent
from its cache and writes it back whole, so a scope can be new because another request has just taken it out. And Keycloak stores a Yes long after it asked: when the form
comes back, or with CIBA when the app polls. It then adds every requested scope that the consent lacks, whether the user saw it or not.

## Knowing what was asked
The options were weighed from the source of Keycloak 26.7.3. Only the last was built.

| option | what the source showed |
| --- | --- |
| Refuse if the grant was revoked since the login began | The login's time is shared between tabs, and is reset by each. It also needs the role `audit`. And it misses a grant that was revoked before the screen was shown, but left the consent after. |
| A required action, or an event listener | The first must be switched on in each realm. No event is sent when the screen is shown, or when CIBA asks. |
| Wrap CIBA's channel | Sites bring their own channel. |
| **Note the epochs in the login pages' provider, and in the manager of client policies** | Chosen. Each sees exactly the scopes that are put to the user, in every realm. |

A scope without a note is granted only at epoch 0. So an unknown caller, or a site that has replaced one of those providers, can undo no revoke. The price is two more internal
interfaces, and one lookup when a consent screen is shown.

I first left a scope out in silence if the log had been away when its screen was shown. The user's Yes then led to a code that gave no token. Reading the black-box recorder
showed that it would rightly take that for a lost consent, so that Yes now gets 503.

## Changing a consent
Every change now takes a lock on the user's consents, and reads them again from the database. A Yes only adds to what is stored, and the provider's own removal of a dead scope names
that scope alone. It also names the rows that it judged, so a late one cannot drop a newer consent.

That removal used to run in a second transaction while the request's was still open. With CIBA the request may hold the same lock. It now runs once the request's transaction has ended.

## A grant that ends while its scope stays
After a rename or a change of patient, the scope is still in the consent. Deleting the row would make it look imported, and the next token would adopt a grant for the new patient without asking.
Keeping the row would revoke the old grant a second time, when it may be someone else's. So the row stays without its ticket, and a copy goes to the outbox. That needs no new column.

## With the log away
A withdrawal is stored either way. Answering 204 told the patient that access had stopped, so it now gets 503. A deleted user cannot be deleted again, so that gets 202.

A withdrawal that finds no consent revokes only if a preview shows a live grant. My first version always revoked, which made a repeat raise the epoch.
It also revokes while a request by CIBA is open, or an app's first approval would outlive it.

## Forcing the races
The tests run a second node on the same database, with no cache in common. Each node then keeps what it read before the other changed it, which is the order that the race needs.
That set-up broke another test: when the second node's outbox ended a session, the first never heard of it. So the second node runs only for the races. Two nodes that share their caches were not run.

## Left open
- **A user who leaves LDAP** is noticed only at the next look-up. A sweep would take a wrong `Users DN` for the deletion of everyone, and a revoke must not follow from a doubt. None was built.
- **A grant whose consent fails to commit** stays live. Revoking it on the rollback could end a portal's grant of the same moment. Granting after the commit would work for the screen, but not for
  CIBA or the implicit flow, which issue the token in the same transaction. Neither was built.
