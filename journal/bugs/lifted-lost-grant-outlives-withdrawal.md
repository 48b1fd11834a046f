# A renamed app's old grant outlived a withdrawal if its hold had been lifted

## Who found it
A model tester.

## How it showed
An operator lifted the hold of a rename. The patient's later withdrawal got 204, and left the old name's grant live.

## Cause
[An earlier fix](renamed-apps-grants-stay-held.md) took any lift for a grant to a successor, even against the user's own
No. It also took any other hold for its own, and then revoked a grant that had been given again.

## Fix
A withdrawal or a user's deletion revokes that ticket, whoever has asked for it since. If another client or scope now
has the old name, the grant may be that one's, and is held as `(in doubt)`. Whether the hold was lifted is read from its
key alone.

## Test
`KeycloakGrantsIT.aUsersNoStopsAnOldNamesGrantWhoseHoldWasLifted` and
`anotherHoldDoesNotHideThatAnOldNamesGrantWasGivenAgain`. Without the fix the second failed, and so did a first form of
the other, which asked only for a hold.

## What is left
A lift by hand cannot be told from a new grant, which leaves no trace on a live one. So deleting a client or a scope, or
unlinking the user, spares the grant after either, and the manual now says so.

## Cost
Two more queries for each lost grant that a withdrawal meets, which were not timed.
