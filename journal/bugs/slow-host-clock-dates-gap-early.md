# One slow host dated a gap and a hold early

## Who found it

The developer, while listing the readers of a time.

## How it showed

It was not seen on running programs. A recovery would have refused to confirm grants from within the host's error before
its gap.

## Cause

The time of the log's last request, and that of a hold, were the early edge of an interval.

## Fix

The first is now no earlier than what had surely passed, and a hold is dated as a grant is.

## Test

`OneWrongClockTest.norDoesItDateAHoldOrTheStartOfAGapEarly`. It was not run without the fix.

## Cost, and what is left

None.
