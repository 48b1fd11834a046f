# A former owner's late commit erased the key of spare copies

## Who found it

A model tester, who attacked [the group's key](retention-removes-kept-job.md#without-a-ring).

## How it showed

A Spring listener acknowledged a job after its partition had moved. The new owner had copied three held jobs by then.
After their removal from the topic and a further move, none of them ran.

## Cause

The broker takes a member's commit for a partition that it has lost, and that commit had no key. The owner committed its
key only once, and its partition was quiet.

## Fix

The owner commits a key that is needed again every second, and as it leaves.

## Test

`RetentionTest.aFormerOwnersLateCommitCostsNoCopyItsKey`.

## Cost and what is left

It is one commit a second for a consumer with such keys. That was not timed. The key is still lost if the late commit
comes after the owner's last one, and before the next owner has read the offset.
