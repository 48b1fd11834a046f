# H27: a refused Python write left a part

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A write of 20 MiB raised `LeaseExpired` and was repeated, and the file had 36 MiB.

## Cause
Each 4 MiB took a permit of its own.

## Fix
Up to 64 MiB take one permit. Beyond that, a later refusal raises `PartlyWritten`, which no retry loop takes for a
refusal. Cutting the file back was not built, as another process may have appended meanwhile.

## Test
`test_a_write_that_says_that_it_was_refused_has_written_nothing` in `calls.py`. It failed with the `write` of 0.3.0. Its
script then exited with 0.

## Cost
One write to a slow disk can take longer, so a revoke during it is likelier to kill the worker.
