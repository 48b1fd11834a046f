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
| How is a copy found? | An index in memory has a block for each 64 offsets. | The broker's time index served at first, but [the deadline](bugs/spare-copy-lands-after-receipt.md) needs the timestamp. |
| When is it made? | Within about 2 s, and when the consumer closes | Waiting for half of the retention misses a limit on size, and `deleteRecords`. |
| When is it deleted? | When the broker shows the group's offset past it | The consumer's own commit may have failed. |
| In what order? | Any. The reader takes the first 8 MB in each scan. | A job whose task is refused is kept after later ones. |

## What it costs
A copy has the deadline of any send. Reading many copies back was not measured.
Each group and partition that has kept a job leaves one empty topic. `TopicCensus` counts the copies.
[Plain jobs](bugs/retention-removes-kept-job.md) and [set-aside records](bugs/set-aside-record-has-no-copy.md) got copies later.
