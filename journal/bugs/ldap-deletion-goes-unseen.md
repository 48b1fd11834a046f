# A user who is deleted from LDAP keeps their grants

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A user was deleted from the directory. Their grants stayed live until Keycloak next looked that user up.

## Cause
The directory does not tell Keycloak.

## What was tried
The outbox was made to look up every imported user who has a grant, once a second. This bug's test then passed. But with a mistyped user filter in place
for 5 s, all 3 of 3 users who were still in the directory lost their grants for good. The sweep was dropped.

## Fix
The sweep now holds, and asks the directory's own provider, which deletes nobody. That provider must be an attribute of the session, or its mappers fail for every user who is found. See [the design](../doubts-become-holds.md).

## Test
`KeycloakGrantsIT.aUserWhoLeavesTheDirectoryLosesTheirGrantsUnasked` was an expected failure. It now also mistypes the filter, and gets the same ticket back.
