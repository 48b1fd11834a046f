# Two withdrawals on one page got one hold

## Who found it

A model tester of [an earlier fix](second-withdrawal-falls-to-older-export.md), with the real command.

## How it showed

One incomplete page had two withdrawals with no `meta`. A whole export from between them then revoked a grant that was
given at all times, in 3 of 3 runs, with and without that fix.

## Cause

A load places one hold, for its newest cause. With no times of writing, that is the first by id.

## Fix

None was tried, since it was found too late to be tested. A hold for each tied cause may mend it, but would widen
[another fault](vanished-second-cause-stays-held.md). The known issues listed it under the earlier bug's name.

## Test

`SecondWithdrawalIT.norOneThatIsHeldForTwoUnstampedWithdrawalsOnOnePage` is the expected failure.

## Cost

None.

## The fix in 0.6.0

Under [one rule for the age of exports](../newer-exports.md), both Consents are marked, and an export must be no older than either.
The test passes unchanged.
