# A deletion with no time revoked a replaced Consent's grant

## Who found it
A model tester of [the rule for exports](../newer-exports.md), with the real command. Release 0.5.0 has it too.

## How it showed
A file that might be part of an export had a `DELETE` with no `lastModified`, and the grant was held. The next load brought
its replacement, and the grant was revoked and made again, even if the replacement was signed first.

## Cause
A permit replaces a withdrawal if it is dated no later. A deletion with no time counted as made in 1970.

## Fix
It counts as made when it was loaded, which is the latest that it can have been.

## Test
`SecondWithdrawalIT.aDeletionThatStatesNoTimeIsReplacedByAnyConsentFromBeforeItsLoad`.

## Cost
A consent that was given between such a deletion and its load keeps the old ticket, as it would if one export had both.

## A hold of an earlier release
The tester then found that a hold which 0.5.1 had placed still lost its tickets, in 3 of 120 patients, since it is dated 1970.
Any other Consent now replaces such a one. That can give old tickets back to a consent made within the hold's one day, which
is the lesser harm, since a purge cannot be undone. `soIsOneThatAnEarlierReleaseHasHeld` tests it.

## Such a hold is now dated
It no longer ends after a day, so the lesser harm would have grown. It now counts from when the log placed it, and a
later consent gets a new ticket. `soIsOneThatAnEarlierReleaseHasHeld` has both cases.
