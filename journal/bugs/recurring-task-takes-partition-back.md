# A recurring task took its partition back to a finished job

## Who found it

An independent tester, a model, left it as a lead. A fixer, a model too, reproduced it.

## How it showed

A listener gave a recurring task to a JDK scheduler, and its job was committed. A patient whose row the task had read was
revoked, and the partition went back to that job. After months, that would replay the whole topic. If retention had
removed the job, `auto.offset.reset=latest` would skip the backlog.

## Cause

Every run was taken for a task of the job. Only Spring's scheduler told the starter that a task recurs.

## Fix

A refusal repeats no job if it comes from a JDK scheduler's run that began after the job and its tasks had ended. Other
late tasks still do, since a `HandOff.function` in a queue of the application's may be the job itself.

## Test

`OffsetsIT.aLaterRunOfARecurringTaskTakesNoPartitionBack` failed without the fix, under both versions of Boot.

## Cost

A refusal that leaves such a run ends its schedule, as any exception does, and no repeat of the job starts it again.
