# A plain task's part missed what its own task had fetched

## Who found it
`ProgramsIT`, in one of 5,000 programs, once it had a second effect's ticket. No release had it.

## How it showed
A task on a plain executor waited for another that made a `guard.call`, and then wrote the value inside `Work.begin`. The write did not need that call's ticket.

## Cause
Such a part [copies what its task knows](worker-dies-with-its-starters-later-read.md). A task that waits heard of its own tasks' reads, but not of their effects.

## Fix
`Holdings.addEffect` tells the waiting tasks too.

## Test
A known program of `ProgramsIT`.

## Cost
None that was measured.
