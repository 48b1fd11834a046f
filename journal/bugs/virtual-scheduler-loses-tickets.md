# A task on the scheduler for virtual threads had no tickets

## Who found it

An independent tester, a model.

## How it showed

With virtual threads on, a request scheduled a task that stored a row's text. It committed 6 s after the receipt, and
the text was served.

## Cause

Tasks that run once were left to the task decorator, which `SimpleAsyncTaskScheduler` applies only when the task is due,
on its own thread.

## Fix

The proxy around every `TaskScheduler` bean now wraps such a task itself, as it did recurring ones.

## Test

`WardIT` crosses each way to hand work on, and each way to reach an entity, with a row, a cache, a call and a response.
The row and the cache of `scheduler` failed with the starter of 0.5.0, under both versions of Boot. The tester's script
now holds.

## Cost

It was not measured.
