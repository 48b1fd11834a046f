# R5: a search for a patient and an app counted another app's grant

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A patient who never had app X was revoked as a whole. A search for both showed a green "1 grant".

## Cause
The console counted a revoke against the search only if it was of a whole app. For a whole patient or pair it showed the
receipt's own count.

## Fix
Whenever a revoke is wider than the search, the console counts only the grants that were searched for, and says "nothing
that you searched for" if there are none. The command prints the receipt's own count, and its heading now says so.

## Test
`ConsoleVerdictsIT.aRevokeOfThePatientIsNotCreditedToAnAppThatTheyNeverHad` and
`EvidenceIT.aSearchForAPatientAndAnAppDoesNotCountAnotherAppsGrant` failed before the fix.
