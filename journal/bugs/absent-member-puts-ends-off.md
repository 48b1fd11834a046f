# An absent member puts off the revokes of ends

## Who found it

A model that compared the promises with those of the last release. The bug had been written in as an exception.

## How it showed

In a unit test on right clocks, a rebooted leader with a member away held a grant at its end, and did not revoke it.
Work stops on time. The receipt of the revoke and the purge wait for the member, or for a day.

## Cause

It is the price of [another fix](jump-that-a-follower-saw-revokes-early.md).

## Fix

None is possible if every member that answers has rebooted, as [two runs show](../contradictions.md#ends-that-are-only-held).
The leader also waits if a member that answers has been up all along. That wait could end sooner, if probes said how long
a member has watched the clocks. It was not built, since a mistake there revokes early.

## Test

`WrongClocksTest.anEndDuringARebootIsRevokedAtOnceAlthoughAMemberIsAway` is expected to fail.

## Cost

None.

## Since the rule of measured time
Under [the rule of measured time](../measured-time.md), no leader waits for every member. One that measured the outage ends the
doubt. If none did, purges wait for `time confirm` by design, which the README has among the limits.
