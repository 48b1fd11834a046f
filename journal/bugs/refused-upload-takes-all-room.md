# A refused upload kept all of the sidecar's room

## Who found it

A model tester of [an earlier fix](load-within-limits-ends-sidecar.md), before its release.

## How it showed

One upload of 300 MiB shut other large requests out while its connection stayed open.

## Cause

Its bytes were still counted after it had got 413.

## Fix

They are no longer counted.

## Test

`OverloadIT.anUploadThatIsTooLongTakesNoRoomFromOthers`.

## Cost

None.
