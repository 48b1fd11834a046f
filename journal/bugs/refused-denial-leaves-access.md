# A denial that a grant cannot express restricts nothing

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A Consent denied access for one purpose. It was refused with status 4 or 422, and the app's grant stayed live.

## Fix
A ticket names no purpose, so neither leaving the grant nor revoking it is always right. Every grant that the denial may cover is held. See [the design](../doubts-become-holds.md).

## Test
`WithdrawnAccessIT.aDenialThatIsRefusedStillStopsTheAccessThatItCovers` was an expected failure.
