# A withdrawal that lost a conflict left its grant held

## Who found it
A model tester. [Another page](plain-slow-write-beats-later-one.md) has the related fixes.

## How it showed
On a plain HAPI server, a withdrawal failed in a conflict with another write. Its hold stayed.

## Cause
The provider served a third version, which said nothing of whether the failed write had been stored.

## Fix
`PlainWrites` notes when a later write of the same Consents is applied while one is under way. If that one then fails
and the provider cannot tell, it is taken back.

## Test
`HapiServerIT.aWithdrawalThatLosesAConflictLeavesNoHold`.

## Cost
There is no new call. Nothing was timed.
