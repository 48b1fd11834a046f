# Spare copies of kept jobs

## The problem
A [kept job](kept-jobs.md) waits in its topic, and a hold can outlast the topic's retention. The
[other designs](bugs/retention-removes-kept-job.md) change that retention, which keeps every patient's records for one's sake.

## The choice
The first sketch moved a job to a side topic and let the offset pass it. That needs the copy stored before the commit, and
new rules for order. Here the copy is only a spare. The offset stays where it was, `Backlog` decides as before, and no job
waits for a copy. A layer under `KeptJobs` lets the consumer seek into the removed stretch, and serves the copies there as if
the topic had been compacted. So error handlers' seeks, pauses and restarts needed no change.

| Question | Choice | Why not the other |
| --- | --- | --- |
| How is a copy found? | Its timestamp is its job's offset, so the broker's time index finds it. | An index in memory takes about 60 bytes a job, and a held app has millions. |
| When is it made? | Within about 2 s, and when the consumer closes | Waiting for half of the retention misses a limit on size, and `deleteRecords`. |
| When is it deleted? | When the broker shows the group's offset past it | The consumer's own commit may have failed. |
| In what order? | Any. The reader takes the first 8 MB in each scan. | A job whose task is refused is kept after later ones. |

## What it costs
No permit covers a held ticket, so no receipt waits for a copy. The copier writes only ciphertext, within the brokers that
hold it already, and only while a lease shows that the job is not revoked. A copy that is under way can land after a
receipt, as a replica's can. A permit that ignores holds would close that, but needs a new rule in the guard and the agent.

Reading back takes time in the square of the copies' size, so it suits thousands of jobs better than millions. That was not
measured. Each group and partition that has kept an encrypted job leaves one empty topic. A consumer that dies just after
its last kept job leaves those copies until the partition next keeps one. `TopicCensus` counts them.
