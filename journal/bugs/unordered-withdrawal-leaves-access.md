# A withdrawal that cannot be ordered against a grant leaves it live

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A portal made a grant, and a withdrawn Consent with an earlier date and no `meta` was loaded. The command named it with status 4, and the grant stayed live.

## What was tried
Every such withdrawal was made to win. In `WithdrawnAccessIT` and `ConsentDecisionsIT`, 12 of the 64 other cases then failed. They require that an old
record ends or shortens no newer grant, or is named.

## Why no fix is possible
The same Consent beside the same grant arises in two ways. The patient withdrew today, in a source that keeps the permit's date; or withdrew last year, and
has since consented in the portal. `ConsentDecisionsIT` has the second history with this input. The first needs a revoke, the second forbids one, and
nothing in the file or the log tells them apart. A revoke cannot be undone, so the doubt goes to a person, on every run.

## Test
`WithdrawnAccessIT.aWithdrawalThatCannotBeOrderedStillStopsAccess` is an expected failure.
