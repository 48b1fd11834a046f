# S12: a guard with no gate, and permits on a caller's word

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
Under `Enforcement.RECEIVER`, a write with no permit passed. A sidecar lent permits on a caller's word unless it was
told not to.

## Cause
Both were the defaults.

## Fix
Such a guard installs the gate, and is labelled `receiver-gated`, as older receipts say `receiver` for one without.
Every label now shows observing or a missing gate. The sidecar needs `--self-reported-permits`.

## Test
`OpeningIT.guardForReceiversHasTheGateToo` failed with the jar of 0.3.0. `PythonIT.theCallsDoAsDocumented` checks the
label of a sidecar that has no option.

## Cost
Both changes break set-ups that relied on the old defaults.
