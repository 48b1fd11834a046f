# A user who is deleted from LDAP keeps their grants

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A user was deleted from the directory. Their grants stayed live until Keycloak next looked that user up.

## Cause
The directory does not tell Keycloak.

## Why it is open
The provider could only ask the directory for each user in turn. In Keycloak 26.7, `LDAPStorageProvider.loadAndValidateUser` gives the same null for a
deleted user as for one that a wrong `Users DN`, a changed filter or a narrower access rule hides. A sweep would turn such a mistake into the revoke
of every user within one pass, and that cannot be undone. Requiring that some other user is still found does not help against a filter or a rule that
hides a part. Proof of a deletion exists only in each directory's own change log, which Keycloak does not read. No such reader was built.

## What was tried
The outbox was made to look up every imported user who has a grant, once a second. This bug's test then passed. But with a mistyped user filter in place
for 5 s, all 3 of 3 users who were still in the directory lost their grants for good. The sweep was dropped.

## Test
`KeycloakGrantsIT.aUserWhoLeavesTheDirectoryLosesTheirGrantsUnasked` is an expected failure.
