# `recover confirm` freed a grant that its export denied

## Who found it
A model tester, on release 0.5.0.

## How it showed
The denial used the app's other name, and the revoked ticket worked again.

## Cause
`UnbrokenPermits` had its own copy of the rules, without aliases.

## Fix
It builds the same record as a load does, and asks `Decisions`. So it also gets the ends of exceptions.

## Test
`UnbrokenPermitsTest.aDenialUnderTheAppsOtherNameConfirmsNothing`. I saw the failure on the jar of 0.5.0. The tester's
script now holds.

## Cost
It knows only the names that the export itself links.
