# Evidence passed over a lift in silence

## Who found it

A tester, a model, who followed only the manual of 0.6.0.

## How it showed

A hold in the backup had been lifted. `revoke --evidence` verified the lift's receipt, said nothing of it, and exited
with 0.

## Cause

A lift only kept a hold of the gap from being placed again.

## Fix

The command names each open hold that a file closes, with the command that closes it, and exits with 4. It still only
takes access away.

## Test

`RestoreStepsIT.evidenceBringsABarBackAsABarAndNamesALift`.

## Cost, and what is left

Not timed.
