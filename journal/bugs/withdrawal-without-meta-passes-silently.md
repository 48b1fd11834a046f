# C5. A withdrawal without meta passed in silence

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After its grant had been made again, a withdrawal without `meta`, or a newer draft, exited with 0 and ended nothing.

## Cause
The merged version had the old permit's `lastUpdated`, so the grant seemed the newer.

## Fix
A withdrawal, a denial and an end are each timed by the version that made them, and are disputed if that has no time. See [the
design](../timing-a-withdrawal.md).

## Test
Each of `WithdrawnAccessIT.aChangeWithoutMetaIsNamedBesideAGrantThatWasMadeAgainUntilItOverrules`, `aNewerDraftEndsAGrantThatWasMadeAgain` and
`aWithdrawalIsNewIfAVersionInTheSameRunGaveTheGrantAgain` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with
0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aNewerDraftEndsAGrantThatWasMadeAgain`,
`aChangeWithoutMetaIsNamedBesideAGrantThatWasMadeAgainUntilItOverrules`, `aWithdrawalIsNewIfAVersionInTheSameRunGaveTheGrantAgain`.
