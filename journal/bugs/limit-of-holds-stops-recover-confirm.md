# One patient's limit of holds stopped `recover confirm`

## Who found it
A model tester, once, as a lead.

## How it showed
A later export showed a break in grants that had been confirmed. One patient had 1,000 open holds. The command exited
with 2 and named no grant, and that patient's doubted grant stayed live.

## Cause
The recovery's holds have a case of their own, which gets none of the places that the log keeps past that limit. The
first refusal also ended the run, so later batches and the doubts about ends were never sent.

## Fix
A hold of one grant that the log refuses is placed again as `(in doubt)`, with the recovery's case in its reason. A
refusal that remains is reported only after every other grant has had its turn.

## Test
`LateEvidenceIT.aPatientsLimitOfHoldsLeavesNoDoubtedGrantLive` failed without the fix.
