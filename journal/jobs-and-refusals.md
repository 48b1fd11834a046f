# What becomes of a refused job

## The problem

Listeners and `GuardedConsumer` each decided by themselves what a refusal meant, and both guessed. A job was dropped for
any ticket that refused it, a full guard counted as the job's failure, and a listener that caught a refusal counted as
done. Each guess lost valid jobs.

## The choice

`Attempts` now decides for both. Its rules need only the refusal and the job's own tickets.

| what refused the attempt | one job | a batch |
| --- | --- | --- |
| A ticket of the job's own | It is skipped | That job is left out |
| Another ticket, for the first time | It runs again | It runs again, and is halved at the next refusal |
| The same ticket again | A listener [keeps it](kept-jobs.md), and a plain consumer throws | It is halved until the job is alone |
| No lease | It waits | It waits |
| A full guard | It waits | It is halved |
| More tickets than can ever fit | As for the same ticket again | It is halved |
| A hold | It is kept | It is halved |

A caught refusal counts only if the work depends on the ticket. A listener that sends to ten apps, and passes over the
one that is revoked, has done its job. Counting every caught refusal would have run it twice.

## Giving up a poll

A pause polls, to stay in its group, so partitions can move while the container still holds their records. These ways
out were weighed by reading Spring Kafka 3.3 and 4.2, and only the last was built.

| option | what is wrong with it |
| --- | --- |
| Skip the records of lost partitions | The container commits the offset of each call that returns, also for a partition that it has lost |
| Throw an `Error` | The container stops for good |
| Always rewind, and wait in the error handler | Every outage counts as a failure in Spring's meters, and a split batch repeats its finished parts |
| Chosen: wait in place, and rewind through the error handler only if a partition was lost | It needs the starter's wrapper around the handler. Without it, the container stops |

A listener that is not given the consumer always rewinds, since it cannot poll in place.

## What failed

- The first repeat of a listener's task never ran. The guard takes any task that a listener's code submits for part of
  its effect, the starter's own wrapper included, and nothing may wait inside an effect. The wrapper is now handed off
  with no tickets, and opens the effect itself for each try.
- An `@Async` call cannot be repeated the same way. Spring's invocation has used up its advice after the first run, so a
  second would have no transaction.
