# A file of grants mishandled repeats and holds

## Who found it
A model tester. [Another page](repeated-grant-file-undoes-later-end.md) has the related fixes.

## How it showed
A repeat with `--extend` set ends again that a patient had moved. A row that a hold had refused did not get its end after
the lift, and an `(unconfirmed)` hold with no grant left to confirm refused a row.

## Cause
A batch's record spoke for all of its rows alike. A row closed no hold but one `(in doubt)`.

## Fix
The record lists the rows that a hold refused, and a repeat sets only the ends that are still owed. A row that an
`(unconfirmed)` hold refuses is sent again, and closes that hold.

## Test
In `InterruptedGrantsIT`, `aRepeatThatMayExtendShortensNothingAgain`, `aRowThatAHoldRefusedGetsItsEndAfterTheLift` and
`aHoldThatHasNoGrantToConfirmRefusesNoRow`.

## Cost
A batch that meets such a hold takes one more call, which was not timed.
