# F2: a locale with other digits fails every commit

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Under ar-EG a commit failed with 22023.

## Cause
Numbers went into SQL by `%d`.

## Fix
They go in by `%s`, in the backfill too.

## Test
`DriverIT.aCommitWorksInALocaleWithOtherDigits`. It failed on 0.3.0, and passes now. The finder's script now holds.
