# A denial that a grant cannot express restricts nothing

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A Consent denied access for one purpose. It was refused with status 4 or 422, and the app's grant stayed live.

## Why no fix is possible with these grants
A grant is live or revoked, and a ticket names no purpose. Take a patient who permits an app and denies research. If the app treats them, the grant is
valid, and a revoke makes its data unreadable for good. If it does research, the grant must end. The Consents and the log are the same in both cases, so
either answer is wrong in one of them. A denial that lapses is no better, since a revoke never does. Only the refusal is never wrong in silence.

A purpose in each ticket, or a suspension that can be lifted, would be a new kind of grant. Nothing was built.

## Test
`WithdrawnAccessIT.aDenialThatIsRefusedStillStopsTheAccessThatItCovers` is an expected failure.
