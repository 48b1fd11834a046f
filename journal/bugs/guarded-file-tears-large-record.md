# H7: a guarded file tore records over 64 KiB

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Another job's line landed in the middle of a record of 100 kB.

## Cause
The sink wrote its buffer whenever that filled, and did not buffer at all under a begun permit.

## Fix
It gathers the whole piece, under `begin` too, and refuses one over 64 MiB. Spilling to a temporary file was not built:
the final copy could outlast the abort lead while it held the file against every other job.

## Test
`GuardedFileIT.largeRecordIsNotTornByAnotherJob` and `begunPermitsRecordIsNotTornEither` failed with the jar of 0.3.0.
Its script then exited with 0.

## Cost
An effect may keep 64 MiB in memory, and must call `flush` to write more.
