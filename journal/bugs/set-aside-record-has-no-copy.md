# Retention removes a record that was set aside

## Who found it

A fixer, a model, by reading the code. No tester has shown it on the running system.

## How it showed

A record with no usable ticket waited at the group's offset until retention removed it, and no later owner was offered
it. A consumer that runs against the wrong cluster sets every job aside, so all of them could be lost. An existing test
even asserted that the offset then moved on.

## Cause

Only kept jobs got [spare copies](../spare-copies.md).

## Fix

Such a record gets a copy too, which is [sealed](retention-removes-kept-job.md) unless it is encrypted. Three things
were not in the first sketch.

The copies need a topic of their own, whose name ends in `-aside`. A topic is deleted only from its start, so one bare
record would have kept every later copy of a finished job for good.

The deletion markers behind such a record are copied too. The wrong consumer runs those, so the right one would
otherwise run a job from its copy and never the deletion that followed it.
The first version copied every marker behind any such record. Rereading it showed a new loss: after a group's offsets
expired, it would repeat a deletion whose later job retention had removed. Markers now get copies only while no job runs.

A job can be set aside when its first copy is all that is left of it. The copier then reads that copy, before it
deletes it.

## Test

`SpareCopiesIT.jobsThatTheWrongClusterSetAsideOutlastRetention`,
`GuardedQueueIT.retentionThatRemovesAKeptRecordCostsNoLaterJob` and `RetentionTest`.

## Cost and what is left

Retention no longer frees the group's offset. The copies stay until the application takes the records or an operator
moves the offset, and until then a census counts them, so their key cannot be destroyed. Speed was not measured.
