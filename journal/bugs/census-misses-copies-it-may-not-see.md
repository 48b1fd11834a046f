# A topic's census misses the copies that its user may not see

## Who found it

A model that tested the running system.

## How it showed

Twenty held jobs lived only as spare copies. A user with rights on their topic alone counted nothing, and their key was
destroyed.

## Cause

Kafka's list of topics leaves out those that the user may not describe, with no error.

## Fix

The census first asks for a random name under the copies' prefix, which fails without a right on the whole prefix.
Reading the code showed a second way to miss a job: it could be copied after the copies had been listed, and expire
before the census reached it. So the copies are now listed and read last.

## Test

`SpareCopiesIT.copiesThatAreOutOfReachStopTheirPartitionAndACensus`.

## Cost and what is left

A census needs one more right. A rule that denies a single topic under an allowed prefix would still hide it, and no
consumer can see such a rule.
