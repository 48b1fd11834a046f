# Fixed: Spring's default error handler discarded a job with no usable ticket

## Who found it

A model, from the code.

## How it shows

A topic is missing from `fenceline.kafka.unguarded`, a producer forgets the header, or the service is on another
cluster's host. Each job is logged, and its offset is committed. Once the mistake is mended, the jobs run only if the
group's offset is moved back before retention ends. `GuardedConsumer` holds its offset at such a record.

## Cause

The starter gives the record to the error handler, so that a service can send a dead letter. The default handler only
logs it.

## Fix

Keeping the record like a refused job would take a few lines, but most such records can never run, so the valid jobs of
its key would wait for ever. So `SetAside` moved from `GuardedConsumer` into `KeptJobs`, which the starter has too. The
starter uses it where the error handler would only log. An application's own recoverer still gets the record.

The metadata was thought to have room for only one of the two notes. Counting showed about 3,820 characters for the
largest summary and 130 for the other, so the second now wraps the first. Giving such records a lane of their own was
rejected: whether a ticket is foreign depends on the owner, and every owner must find the same lane.

The first test for "would only log" went by the class of Spring's lambda. Spring also wraps an application's recoverer in
a lambda of that class, so those records were set aside too, which `JobsIT` showed.

## Test

`KafkaIT.theDefaultErrorHandlerLetsNoOffsetPassAJobWithNoTicket` was the expected failure.
`GuardedQueueIT.norDoesAnyIfAHeldJobWaitsBehindThem` has both notes, through two restarts.

## Cost

The group's lag grows until somebody deals with the record, so a check that waits for the last offset never ends.
