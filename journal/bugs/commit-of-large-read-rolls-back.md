# A commit that returned had rolled back

## Who found it

A model tester, on the running programs of 0.5.0 (OU4).

## How it showed

A transaction set its schema, counted the rows of 17,000 live grants, and committed. The next query read the former
tenant's rows. The same happened after any read whose ticket was revoked.

## Cause

A transaction that had only read was rolled back in silence if its tickets could not all be confirmed. That was a second
defence against a notification, from before `Notifications` searched the catalog for them.

## Fix

Such a transaction now commits. One that may have notified still fails.

## Wrong turns

Changing the library's `ROLLBACK` to `COMMIT` was not enough: the guard's own hook then refused it. The hook had the same
silent rollback for plain connections, which is mended too. And the rollback had hidden that the library does not see the
statements of an unwrapped connection, so for one of those it now also asks the hook's record of texts.

## What the fix broke

A model tester found a notification that the search missed, and that was therefore sent after its receipt: the server cuts a
function's name to 63 bytes, so no text had it as a word. A notifying function with so long a name now counts as always
called. Any other miss would leak in the same way. Rolling back and setting everything again would be safe against all of
them, but nothing tells a `SET LOCAL` from a `SET`, or lists custom settings.

The plain connection's new commit also closed the cursors of earlier transactions. It now closes only its own.

## Test

`TenantsIT.aCommitThatReturnsKeepsTheSchemaWhateverItHasRead` and
`NotificationsIT.aRevokedReadThatCommitsKeepsItsSettingsOnEitherConnection`. The first passed on 0.5.0's jars at first,
because HikariCP answers `getSchema` from memory. It now asks the server.

## Cost

The search for notifications is now the only defence for a transaction that has written nothing. An extension in C that
notifies is not found, and the manual already excludes those.
