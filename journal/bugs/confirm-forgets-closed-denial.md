# `recover confirm` forgot a denial that had been closed

## Who found it
A model tester, on release 0.5.0.

## How it showed
A denial revoked a grant in the gap and then became inactive or a draft. The revoked ticket worked again.

## Cause
Only the newest version's denials counted, and a version that is not active has none.

## Fix
Every version counts, and one that is not active is read as if it were, since a search has only the newest. The grant
has stood only since that Consent's last write. A version 1 that is not active never denied anything.

## Test
`UnbrokenPermitsTest.aGrantHasStoodOnlySinceItsDenialWasClosed`. I saw the failure on the jar of 0.5.0. The tester's
script now holds.

## Cost
A draft denial that was edited in the gap keeps its grant held, even if it was never active.
