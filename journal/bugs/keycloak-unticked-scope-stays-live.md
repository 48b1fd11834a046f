# A scope that the patient unticked stayed live

## Who found it
A model tester, on release 0.5.0.

## How it showed
A refresh took the scope out while the portal's page was open, so the save removed nothing.

## Cause
A write is compared only with the stored consent.

## Fix
The scope's row stays until the consent's next write. If that write's date shows an earlier read, and it lacks the
scope, the grant is revoked.

## Test
`KeycloakGrantsIT.aScopeThatARefreshTookOutIsWithdrawnOnlyByAPageThatListedIt`. I made no run without the fix. The
tester's script now holds.

## What failed, and wrong guesses
Hiding the scope from reads would have passed the script, but not helped a page that was opened before the revoke.

## Cost
A write without `lastUpdatedDate` cannot show when it was read, and revokes nothing in this case.
