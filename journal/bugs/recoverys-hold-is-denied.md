# A recovery's hold was denied

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A lookup named the hold. `hold list` and a search left it out, and `hold lift` said that it had never existed.

## Cause

It lives in the cells, and not among the open holds. Its receipt is filed under a term that no search read.

## Fix

The list gives it in a field of its own, so that a program which lifts each listed hold still works. A search for holds
finds it, and a lift names the commands that close it.

## Test

`ConsoleRestoreIT.eachStageOfARecoveryIsShownAsWhatItIs`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

The list for one patient still leaves it out. A patient's search shows no confirmation, since those name nobody.
