# A task did not hear of what its own task had read

## Who found it
A model tester, on real processes.

## How it showed
An `@Async` method waited for a second one, which read a row. The first wrote that text to a file after the receipt.

## Cause
A task reports past earlier tasks, so that a relay does not nest without end. It also passed those that were still running.

## Fix
A task's unit follows the unit of the whole work, so it also has what a sibling reads later. Running givers are told directly
as well, since an effect does not follow the whole. See [every task is a work](../every-task-is-a-work.md).

## Test
`ProgramsIT` has the known program `async - [ async - [ read lab [ ] ] write OUT [ ] ]`, which failed on 0.6.0. The tester's script holds.

## Cost
See that page. It was not timed.
