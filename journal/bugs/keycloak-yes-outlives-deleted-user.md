# A first Yes outlived its user's deletion

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
The grant was live with no user, in 34 of the tester's 60 tries.

## Cause
The deletion could not see a consent that had yet to commit.

## Fix
It waits for the lock on the user, which a Yes now takes for a directory's user too.

## Test
`KeycloakGrantsIT.aUsersDeletionEndsTheGrantOfAFirstYesThatHasYetToCommit`. I made no run of it without the fix.

## Cost
Not measured.
