# A fix let an old denial hold a newer grant

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

Grants were revoked and made again beside a host that was an hour behind. A denial from before that held five of five.

## Cause

[The fix for a fast host](fast-host-clock-drops-denial.md) counted a revoke only by its early edge, which a slow host
puts back.

## Fix

A revoke also counts if its late edge is before the grant that followed. That grant is then surely newer than the
denial.

## Test

`WrongHostClockIT.anOlderDenialHoldsNoGrantThatWasMadeAgain`. The tester's script failed before, and now holds.

## Cost, and what is left

None.
