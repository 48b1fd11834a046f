# `grant --file` did not name the hold over a live grant

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

It said "1 granted" and exited with 0, although the ticket did not work.

## Cause

The reply to a batch named a hold only with a conflict.

## Fix

The reply lists such items in `held`. The command adds a line `ticket_held` for each, also in a dry run, and exits with
4.

## Test

`HoldCallsTest` and `HoldsIT`, which were not run without the fix. The tester's script now passes.

## Cost

Such a file now exits with 4, and the reply has one more field.
