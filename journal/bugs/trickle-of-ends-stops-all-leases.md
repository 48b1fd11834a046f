# A fix let a trickle of ends stop all leases

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

With ten ends a second and a clock that was both far away and about 0.4 s slow, no lease was renewed. 0.6.0 passed.

## Cause

A doubt needs the near edges of two readings to be 0.3 s apart, and a revoke waits for the far edge. Between the two,
leases went by a time that revokes trailed by over 0.5 s. I had dropped the cap that prevented it. The simulation's
readings took at most 5 ms, so it missed this.

## Fix

Outside a doubt, leases lead revokes by at most 0.4 s. The tester proposed to declare a doubt instead. That would turn
ends into holds whenever a busy leader reads its answers late.

## Test

`HostClockSamplesTest.clocksThatAreReadWithDelayWithholdNoLeaseForAnEndThatCannotBeRevokedYet`, which was not run
without the fix. The tester's script failed before, and its longest stop is now 0.1 s.

## Cost, and what is left

Where readings take over 0.1 s, work can stop later by up to that delay, as it could before.
