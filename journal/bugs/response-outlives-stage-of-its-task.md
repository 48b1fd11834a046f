# A response outlived what the stage of its task had read

## Who found it
A model tester, on real processes.

## How it showed
A request's plain task added a stage to a future, which a scheduled job completed. The stage read a row, and the request answered
with it after the receipt.

## Cause
A plain task's unit had no owner, so its stage had no giver, and only the scheduled job heard of the read.

## Fix
A plain task is a work, and so can give. See [every task is a work](../every-task-is-a-work.md).

## Test
`ProgramsIT` has the known program `plain - [ stage-sync STAGE [ read lab [ ] ] ] write OUT [ ]`, which failed on 0.6.0. The tester's script holds.

## Cost
See that page. It was not timed.
