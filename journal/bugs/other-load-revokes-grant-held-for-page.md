# Another app's Consent revoked a grant that waited for a page

## Who found it
A model tester, on release 0.5.0.

## How it showed
A grant was held for a missing page. The next load of any Consent of that patient revoked it, with exit status 0.

## Cause
The pause was worked out from the present run's pages alone, while the claim on the grant stayed on record.

## Fix
A recorded pause stays until a run has a Consent that speaks of that grant, or overrules. `Plan.awaitsAnotherConsent` is
the one place that decides whether a revoke waits.

## Test
`IncompleteKnowledgeIT.aGrantWaitsForItsMissingPageWhateverElseIsLoaded`. I saw the failure on the jar of 0.5.0. The
tester's script now holds.

## Cost
A grant whose Consent never appears again stays held, and is named at each load of its patient.
