# A recurring task that was rarely idle held its job's offset

## Who found it

An independent tester, a model, who tried to break [the fix for recurring tasks](recurring-task-takes-partition-back.md).

## How it showed

A job started a schedule whose runs outlasted their period, or two whose runs overlapped. The offset was still 0 after 15 s.
With two, an outage also repeated that job and all behind it. No job was lost.

## Cause

Each run counted as an open task of the job, which is over only once none is open.

## Fix

`TaskRuns` tells a task's owner which runs are repeats: any but the first, if a JDK scheduler makes the call. A repeat, and
the tasks that it gives, hold no offset and take no partition back.

A first version marked the thread for the whole run. Reading it showed a loss: a poller that completes a future runs
another job's stage on its own thread, and that stage's refusal would have been ignored. The mark now belongs to the one run.

## Test

`OffsetsIT.norDoesItHoldTheOffset` was an expected failure.
