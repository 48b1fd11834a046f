# Spring's default error handler discards a job with no usable ticket

## Who found it

A model, from the code. It is open.

## How it shows

A topic is missing from `fenceline.kafka.unguarded`, a producer forgets the header, or the service is on another
cluster's host. Each job is logged, and its offset is committed. Once the mistake is mended, the jobs run only if the
group's offset is moved back before retention ends. `GuardedConsumer` holds its offset at such a record.

## Cause

The starter gives the record to the error handler, so that a service can send a dead letter. The default handler only
logs it.

## Designs

Neither was built.

- Keeping it like a refused job takes a few lines, but is worse. Most such records can never run, so the valid jobs of
  the same key would wait until retention removed the record. After a restore, that is every key.
- `SetAside` could move under `KeptJobs`, for containers that have no handler of their own. This is the one to build.
  An offset's metadata has room for only one of the two, so one such record would make each new owner repeat all
  finished jobs behind a kept one. The formats must be joined first, and a listener needs a way to release the record.

## Test

`KafkaIT.theDefaultErrorHandlerLetsNoOffsetPassAJobWithNoTicket` is the expected failure.
