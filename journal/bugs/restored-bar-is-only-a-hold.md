# A bar came back from evidence as a plain hold

## Who found it

A tester, a model, who followed only the manual of 0.6.0.

## How it showed

`hold revoke` closed it, and the breached app got a live grant.

## Cause

A bar's revoke might end grants that were given since the restore, so the command placed a hold on purpose.

## Fix

It places the hold, under which nothing can become live, and asks whether the app has a live grant. If it has none, the
hold becomes a bar. Otherwise it stays a hold, and the command names it and exits with 4.

## Test

`RestoreStepsIT.evidenceBringsABarBackAsABarAndNamesALift`.

## Cost, and what is left

One more receipt for each bar.
