# A takeover during a broker's restart skips the copies

## Who found it

A model that tested the running system.

## How it showed

The copies had one replica, and its broker was down when the consumer restarted. The new owner committed past 20 held
jobs.

## Cause

A takeover that failed was logged at the level DEBUG and never repeated. Missing rights likewise counted as missing
copies.

## Fix

A partition now stays paused, and commits nothing, until its takeover has succeeded. It also waits in a removed stretch
until its copies can be read, and logs why. A new topic of copies gets as many replicas as the jobs' partition.

## Test

`SpareCopiesIT.copiesThatAreOutOfReachStopTheirPartitionAndACensus` hides the copies with an access rule.
`ThreeBrokersIT.aKeptJobsCopyHasAsManyReplicasAsTheJob` was not run without the fix. Only the tester's script stops a
broker.

## Cost and what is left

A consumer with no right to read copies now stops if retention has passed its group's offset, even if it never kept a
job, since it cannot tell. The copies' `min.insync.replicas` is still the brokers' default.
