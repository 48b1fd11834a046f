# Open: one fast host makes a store overdue late

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

A store that was 15 s past its limit of 10 s was shown as pending.

## Cause

Its time runs from the late edge of the revoke's time, which a fast host puts ahead.

## Fix

None yet, for lack of time. As for [the refused permit](fast-host-clock-refuses-newer-permit.md), the history would have
to keep the decided time.

## Test

None.

## Cost, and what is left

The store is still listed, and is never said to have erased.
