# C2. A Consent's earlier end was ignored

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a grant had been revoked and made again by a portal, a version that brought the end forward exited with 0, and the grant kept no end.

## Cause
A permit that a revoke had overtaken was dropped from the plan, with its end.

## Fix
A new end in such a permit shortens the grant if it is the newer, and is named otherwise. The generated histories found the same for a permit that a
denial had overtaken. See [the design](../timing-a-withdrawal.md).

## Test
Each of `WithdrawnAccessIT.anEarlierEndReachesAGrantThatWasMadeAgainAndAnUnchangedOneDoesNot` and
`HapiJpaIT.anEarlierEndAndADraftReachAGrantThatWasMadeAgain` failed on release 0.3.0, and passes now. The script that first showed the bug now exits
with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`anEarlierEndReachesAGrantThatWasMadeAgainAndAnUnchangedOneDoesNot`, `anEarlierEndAndADraftReachAGrantThatWasMadeAgain`.
