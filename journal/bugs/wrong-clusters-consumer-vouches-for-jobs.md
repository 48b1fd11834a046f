# A consumer of the wrong cluster marked jobs as run

## Who found it

An independent tester, a model, who read the fix of M42.

## How it showed

A record was set aside, and a consumer of another cluster then took the partition. The right consumer later passed over
the jobs that had come meanwhile.

## Cause

A consumer that had finished no job raised the offset up to which jobs had run, under the earlier owner's cluster.

## Fix

It leaves that offset as it was.

## Test

`GuardedQueueIT.aConsumerOfTheWrongClusterVouchesForNoJob`. It failed before the fix, and passes now.
