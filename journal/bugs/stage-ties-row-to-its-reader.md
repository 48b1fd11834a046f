# A stage tied a row to its reader

## Who found it
A model tester, on real processes.

## How it showed
A request said `readerAddsNothing`, and added a stage that marked a clinic's row as viewed. A scheduled job completed the future.
The row gained the reader's ticket, so disconnecting that app purged it.

## Cause
The stage had its giver's tickets and its host's principal, which knew of no reader.

## Fix
A stage has its giver's principal. See [every task is a work](../every-task-is-a-work.md).

## Test
`ProgramsIT` has the known program `stage-sync STAGE [ change OUT [ ] ]`, which failed on 0.6.0. The tester's script holds.

## Cost
See that page. It was not timed.
