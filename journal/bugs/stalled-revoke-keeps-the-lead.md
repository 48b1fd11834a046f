# A leader whose read for a revoke hangs keeps the lead

## Who found it

An independent tester, a model, on the running programs after the fix of [L2](stalled-disk-keeps-the-lead.md).

## How it showed

Reads hung on the leader's disk while its syncs went on. If the first was for a revoke, no node answered a revoke for
the whole stall, and the leader was `healthy`.

## Cause

A revoke's rows are read ahead on other threads, and the thread that prepares entries waited for them. Only the core's
thread was watched, and it was idle.

## Fix

The preparing thread is watched by the same rule. After 300 ms it stops waiting and reads the rows itself, so that its
own use of the processor tells a blocked disk from a busy machine. This holds on followers too, so one that is blocked
is not given the lead.

## Test

`ReadAheadTest.aReadThatHangsIsAStallAndOneThatIsOnlyLateIsNot`, which cannot be compiled without the fix. The tester's
script now exits with 0: another node accepted a revoke after 0.6 and 1.0 s.

## Cost

Rows that take over 300 ms to read are read twice.
