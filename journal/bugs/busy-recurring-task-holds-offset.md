# Open: a recurring task that is rarely idle holds its job's offset

## Who found it

An independent tester, a model, who tried to break [the fix for recurring tasks](recurring-task-takes-partition-back.md).

## How it showed

A job started a schedule whose runs outlasted their period, or two whose runs overlapped. The offset was still 0 after 15 s.
With two, an outage also repeated that job and all behind it. No job was lost.

## Cause

Each run counts as an open task of the job, which is over only once none is open.

## Why it is open

No fix has been tried. The guard's hook on the scheduler would have to tell the task's owner which runs are repeats.

## Test

`OffsetsIT.norDoesItHoldTheOffset` is an expected failure.
