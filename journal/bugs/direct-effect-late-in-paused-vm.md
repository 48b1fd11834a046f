# A direct effect lands late in a paused virtual machine

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A machine whose clock was stopped with it finished a direct effect after the receipt.

## Cause
The kill timer runs on that clock.

## Why no fix is possible
No fix is possible in the guest. Pause it just before the write's system call: every check has been made, and nothing
that it can read has changed when it goes on. Only a receiver outside can refuse the write
([hidden-pauses](../hidden-pauses.md)).

A pause before the effect's check could be closed by waiting for a new lease, as a receiver-enforced effect does. That
would leave the pause after the check, and would give a thread about four effects a second, so it was not built. A host
cannot refuse direct effects in advance either, since it learns that its clock omits pauses only after the first one.

## Test
It breaks the first assumption in the manual.
`HiddenPauseIT.directEffectIsRefusedAfterAPauseThatTheClockLeftOut` is an expected failure.
