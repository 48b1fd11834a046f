# A Yes outlived the deletion of its app, scope or patient link

## Who found it
A model tester, on release 0.5.0.

## How it showed
The Yes waited for the log, an administrator's change was answered, and the grant was then made.

## Cause
Those changes end only committed rows, and a first consent has none to lock.

## Fix
`NameLocks` locks the client, the scope and the user in the database and checks them again before the grant. Deletions
and a change of patient take the same locks first.

## Test
`KeycloakGrantsIT.aNodeThatMissedAScopesDeletionMakesNoGrantOfIt` covers the check, and no test in the repository covers
the race. I made no run without the fix, and had no time to rerun the tester's script.

## Cost
A new grant takes up to four more queries, whose time was not measured. A directory's user is not locked, since asking
the directory may write that row in another transaction.
