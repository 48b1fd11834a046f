# Clocks that are ahead for one boot hold valid grants

## Who found it

A model tester. It comes from [the fix of a worse bug](rebooted-leader-misses-step-back.md), which let grants outlive their ends.

## How it showed

With one node away, the others booted an hour ahead, and then again with right clocks. A grant with half an hour left
stayed held after the third had returned.

## Cause

The first leader's own requests are dated an hour ahead, so the next one finds the clocks before the log's last request.

## Fix

None was built. Until the third node returns, this is the same as an outage of an hour and then a step back, in which the
grant has ended. That node could settle it, if probes said for how long a member has watched the clocks. They do not, and
its agreement alone may only mean that it has rebooted too.

## Test

`WrongClocksTest.aSilenceThatARebootTakesBackHoldsNoGrant` is expected to fail.

## Cost

None.

## Since the rule of measured time
Under [the rule of measured time](../measured-time.md), this is one case of [mended-clocks-hold-valid-grants](mended-clocks-hold-valid-grants.md).
