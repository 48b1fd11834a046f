# Tickets in access tokens

## The problem

A request arrives with an access token, and the guard needs a ticket. The only way from one to the other was a lookup in
the log for each request, which the design forbids. A ticket is a few dozen bytes and stays dead once its epoch ends, so
the issuer can sign it into the token. A revoke then ends the token everywhere by the deadline, whatever its expiry.

## Where to hook into Keycloak

The options were weighed from Keycloak's source. Only the last was built.

| option | what the source showed |
| --- | --- |
| Grant in the token mapper | A refresh would grant, and so undo a revoke |
| An event listener | The consent screen fires `LOGIN` with no word on which scopes are new, and an administrator's withdrawal fires only an admin event. The screen shows only scopes that are not yet agreed, so granting all of a consent's scopes would bring back a revoked one that the user was not asked about. |
| Extend the JPA user store | Every change passes through it with the old state at hand, in the consent's own transaction |

The price is an internal interface. The factory keeps the id `jpa` with a higher order, because Keycloak's SCIM code asks
for the store by that id, and would otherwise delete users behind its back.

## No revoke is lost

A withdrawal commits a row, whose id is the revoke's idempotency key. The request sends it after the commit, so that the
user's answer waits for the receipt, and a thread on each node sends whatever is left. A new consent first sends the rows
for its patient and app: a late revoke would otherwise end the new grant, and until then the old tokens would share its
ticket. `OAuthIT` holds Keycloak's traffic, withdraws, kills Keycloak, sees that the grant is still live, and starts it again.

Refusing the withdrawal while Fenceline is away would be simpler. But the patient would have to come back, and the app
would keep its refresh token meanwhile.

## A grant revoked outside Keycloak

Keycloak still has the consent, so it would never show the screen again, and the app would get dead tickets for ever.
The mapper therefore looks the grant up when it issues a token. If the ticket is dead it takes the scope out of the
consent, and ends the app's sessions, since after a breach the old refresh tokens may be in other hands. Safety does not
rest on that lookup: with no answer in 1 s the stored ticket goes out, and the resource server judges it.

A consent can grant and then fail to commit. That leaves a live grant whose ticket nobody was given, for a scope that the
user did agree to.

## Four ways round a revoke
Each was reproduced on Keycloak 26.7.3, and is now in `OAuthIT`. The options were weighed from Keycloak's source, and only the choices built.

**A user who left LDAP.** Keycloak deletes its copy of such a user inside a look-up, in a second transaction. Our `removeUser` deleted the consent and then looked the
user up for the patient's id. That began a third transaction, which waited for the second one's lock, on the same thread. The store now uses the user that it is
given, and its other methods look the user up before they lock anything. Reading only the local copy would be simpler, but a directory may keep the attribute, and a stale one would
grant for the wrong patient.

The grants stay live until that look-up, and no provider can be told sooner. In the source of 26.7.2, the LDAP federation subscribes to no change in the directory. Its full and its periodic
sync only add and update users, and `LDAPStorageProviderFactory.sync` has removal as a to-do. The one place that notices is `UserStorageManager.validateFederatedUser`, for a user who is not
cached. With *Remove invalid users during searches* off, it disables the user and deletes nothing. Our provider could look every consenting user up in turn. That would still meet no deadline,
and Keycloak takes a wrong `Users DN` for a deletion, so one mistake in the settings would revoke every patient for good. It was not built.

**An import.** A consent without a date was taken for one that the user had just given, but a file need not have dates. That was a list of what is unsafe, and it is now a list of what
is safe. The consent screen and CIBA add an empty consent and then update it, so only the account API adds one that should grant. Every other new consent counts as a copy.

**An exchanged token** got the gateway's ticket, which a revoke of the app does not end. It could carry the app's tickets too, but a refresh or a second exchange would have to
hand them on, and the new scopes need not be the old ones. So tickets go only to a short list of grant types. That also refused UMA, which makes a token from a token and which
nobody had reported. The implicit and hybrid flows name no grant type, and are known by their authorization request. A refresh token from an exchange could pick up a default scope that was added
later, so it is refused as well. We expected the legacy exchange to need a test, but Keycloak itself refused it for a client that requires consent.

**Introspection** said `active: true` of a revoked token. A mapper cannot mend that: it can only throw, it is not given the token, and it does not run once its scope is gone. So the
three providers are replaced, one for each `token_type_hint`. Unlike issuing, introspection fails when the log is silent, because its caller may check no ticket.

## Three more ways round a revoke
An independent check found these after the first repairs. Each is now a case in `OAuthIT`.
- Sessions ended only when a token request noticed a revoke. If the user took the scope out and put it back first, an old offline token got the new ticket. Sessions now end wherever a guarded scope leaves a consent.
- A stored grant was compared with the present patient, and not with the present names of the client and the scope. A renamed app kept the old name's ticket, and a revoke of the new name ended nothing.
- Deleting a client revoked only the consents that had a row, and an imported consent has none until a token is issued.
