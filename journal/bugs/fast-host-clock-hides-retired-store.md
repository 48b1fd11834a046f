# One fast host hid a retired store from a signed report

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

A host was an hour ahead at a revoke. A store that was retired later, and had never erased it, was missing from the
report.

## Cause

The retirement's time was compared with the late edge of the revoke's.

## Fix

A retirement records the log's position, and positions are compared.

## Test

`OneWrongClockTest.aStoreThatIsRetiredAfterARevokeIsReportedWhateverThatRevokesTime`, which was not run without the fix.
The tester's script now holds.

## Cost, and what is left

A store that 0.6.0 retired is still compared by time. A store's time to erase still runs from the late edge, so it is
called overdue late by the host's error.
