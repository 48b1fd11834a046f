# A listener that does not wait for each send

## The problem
A listener that saves and sends kept 13% of its plain rate. Each send waited for the broker, under a permit of its own, and
was a request of its own. A plain listener waits for none, and its sends share requests.

## What must wait for a send
| Step | Why |
| --- | --- |
| A commit of offsets, or a poll | A crash would lose the send. |
| A commit of its own job | The row may say that the job is done, so its repeat would send nothing. |
| A commit of a later job of its key | That may delete what the repeat would read. |
| A later send to its topic that is not queued, from any thread | Kafka's own producer keeps that order. |

A commit of another key's job does not wait. Kafka may put that job in another partition, and a [kept job](kept-jobs.md)
lets it pass too. Waiting for it would bring back one round trip for each job, as the case with one key shows.

A listener that commits, sends, and skips both when it is repeated loses a send in a crash, with the starter or without.
That was one send, and is now those of one linger. No job starts while a send is 100 ms old.

## A send is a task
The starter already [held offsets](held-offsets.md) for tasks, and took a partition back when one was refused. A queued send
is one more task. The job's next run waits for each send, so a lasting failure is thrown in its own call. Handing a late
failure to the error handler directly was not built, since Spring's handlers assume that no later job has run.

Each such failure repeats part of a poll. So a record is queued only if its topic has stored one as large, and none is for a
minute after a failure. A wrong topic or an oversized record thus fails in its own call the first time.

## What I got wrong
- The prototype sent on the consumer's thread, at the end of the poll. A listener that waits for the template's future
  would hang, so the queue has a thread, and callbacks have another.
- No interrupt ends `join()`, so a revoke beside a stalled broker would have killed the service. An aborted job's sends are
  now given up. The first version then let the job's next run overtake the send that was still on its way, which
  `JobsIT.aJobThatCatchesARefusedSendRunsAgain` showed.
- Kafka's client splits a batch that is too large only down to `batch.size`, and then repeats it without end: 23,000 times
  in the test, until its thread died. A topic with a smaller limit now gets its records one by one.
