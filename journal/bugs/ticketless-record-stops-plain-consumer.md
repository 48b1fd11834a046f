# M42: a record with no ticket stopped a plain consumer

## Who found it

A model that compared the manual with its promises.

## How it showed

`GuardedConsumer` stopped before the record, and the jobs behind it waited for ever.

## Cause

The consumer could only run a record, drop it or stop.

## Fix

It sets the record aside. The group's offset stays there, and the offset's metadata holds the last such record, how far
the jobs have run, and their cluster. A new owner offers the records again, runs no finished job, and runs everything if
the earlier owner belonged to another cluster.

Holding the offset with no metadata would run all later jobs again at each rebalance. A list of offsets would outgrow
the 4,096 bytes that Kafka allows. A dead-letter topic would need rights and a name, and could not hold data with no
ticket.

## Test

`GuardedQueueIT.aRecordWithoutTicketsHoldsUpNoOtherJob`, which was an expected failure, and the three tests after it.

## Cost

Each assignment reads the committed offsets. Until the records are dealt with, the group shows a lag, and a new owner
reads from the first of them to the last.
