# A stage filled a cache without its own work's tickets

## Who found it
A model tester, on real processes.

## How it showed
Ann's request added a stage to a shared future, which cached her text. Bob's request completed the future. The entry was served
after Ann's receipt.

## Cause
The stage stayed in the work of the thread that set it off, and the cache asked that work.

## Fix
A stage always leaves its host, and is a work of its giver. See [every task is a work](../every-task-is-a-work.md).

## Test
`ProgramsIT` has the known program `read lab [ ] stage-sync STAGE [ put OUT [ ] ]`, which failed on 0.6.0. The tester's script holds.

## Cost
See that page. It was not timed.
