# Keeping a job while its neighbours run

## The problem
A held job stopped its partition until the lift, which may take days. And Spring's error handler discarded, after ten
tries, a job whose write the starter had refused for a missing `carry`. Both jobs must wait durably, block no other key,
and later run in their key's order.

## Where a kept job waits
These were weighed on paper, and only the last was built.

| Design | Verdict |
| --- | --- |
| Copy it to a side topic | It would outlast retention. But a hold forbids copying, the copy could land after a revoke's receipt, consumers would need the right to write, and a mirror would lose it. |
| List its offset in the commit's metadata | A broker takes 4,096 characters, which is under 3,000 jobs. |
| List the offsets in a side topic | It is exact at any size, but it needs new rights, and a second write that is not atomic with the commit. |
| **Leave it, hold the offset, and name its key in the metadata** | It needs no right and no copy, and any doubt is only a repeat. Retention can still remove the job. |

Once a job is kept, so is the rest of its key. So the state is one offset for each key, in memory and in the metadata,
however many jobs wait. One layer around Kafka's consumer serves the plain queue and Spring.

## What the next owner repeats
Up to 256 keys are listed. More go into a Bloom filter, which a hold on a whole app would fill, so the kept jobs' apps
are named too. `BacklogTest` held every tenth of 100,000 jobs and crashed the owner.

| Held keys | Finished jobs that ran again, of 90,000 |
| --- | --- |
| 200, of the same app as the others | 0 |
| 1,000, likewise | 650 |
| 5,000, likewise | 12,068 |
| 10,000, which are one whole app | 0 |

## Traps
- A repeated job undoes the later ones of its key. So the rest of that key is repeated too, also through a second crash.
- A task's late acknowledgement can have a higher offset than a kept job that is running again. Such a job counts as
  finished only by a commit that names it, a later kept job, or a record that was not yet read when it was given out.
- An error handler's seek to a failed job must not repeat days of finished ones, but an application's own seek must.
  A seek counts as the former only if it is at or just after a kept job. Within the last poll it takes back only
  that poll.
- The commit that followed a job's keeping can arrive during its later run. One seed in 1,500 lost a job that way.
- A pause seeks back and forward again without reading, so a seek takes effect only at the next poll.
- Asking Kafka for the position after a poll was dropped: a wake-up there would lose the poll's records.

The random test passed at once, which proved little: three of four bugs planted in `Backlog` and `KeptSummary` survived
it. Its storms soon named every app, and it planned before every poll. It now catches three. It was strengthened for the
fourth, which was not planted again. `kept.pml` has the rules.

Three more faults came after that. Spring commits only its highest offset, so with tasks no commit named a kept job,
and the lag stayed at up to 833 of 2,600 jobs. The starter now reports each call's end itself. A lift waited as long as
the last replay had taken, which is now the rule only for retries. And a queued task waited out its hold on its pool's
thread, which reading the code showed.

## Which refusals are ours
A list of exception types would miss the next one, so `Objections` goes by the class that made the exception, and for SQL
by its state. The commonest also mark the job where they are raised, since a listener may catch them and `@Async` only
logs them. So a listener that catches one on purpose is kept until it is changed. That is loud, and loses nothing.

A tester, a model, showed that a handler which caught a hold's refusal lost 4,470 of 10,000 jobs. Only an abort had
counted, and another grant's hold aborts nothing. Telling the enclosing permit was rejected, since a transaction is
refused for good once its unit has such a mark. Consumers and works now hear each refusal on their own threads.

## Exports
Leaving held records out by default was rejected. Older readers take the count for revokes, and a download that is
resumed after a lift would lack records that nobody counted. So the reader asks, and such a download cannot be resumed.

## Leads that were no bugs
A second reader and a tester, both models, gave these, and they were settled by reading.
- `GuardedValkey.putAll` cannot take the revoke of the effect around it for a value's. `encrypt` checks only the value's
  tickets, and `Batches` passes on a refusal that names none of its items.
- An export finds held records without being refused. Only a hold that comes during a write raises a refusal, and the
  job around it then runs once more after the lift, as any job may.
- A listener whose task was refused for good may be unable to keep the job. It then runs the job afresh.
- With acknowledgements in tasks, a run's offset ended one job behind. Spring commits another thread's acknowledgement
  only after its current poll, which takes 5 s on an idle topic, and the run read the offset after about 3 s. That is the
  likely cause.

## What is left
Encrypted jobs now have [spare copies](spare-copies.md), but [retention](bugs/retention-removes-kept-job.md) can remove a
plain one. A new
owner reads from the first kept job before it takes new ones; naming the held tickets in the metadata would spare that.
