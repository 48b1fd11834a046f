# A direct effect lands late in a paused virtual machine

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A machine whose clock was stopped with it finished a direct effect after the receipt.

## Cause
The kill timer runs on that clock.

## Why it is a limit
No fix is possible in the guest. Pause it just before the write's system call: every check has been made, and nothing
that it can read has changed when it goes on. Only a receiver outside can refuse the write
([hidden-pauses](../hidden-pauses.md)).

## Test
It breaks the first assumption in the manual. `HiddenPauseIT.directEffectReliesOnTheMachinesOwnClock` shows it.
