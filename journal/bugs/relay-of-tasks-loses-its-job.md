# A long relay of tasks lost its job

## Who found it

A fixer, a model, who tried to break [a fix of their own](tasks-send-lacks-what-it-read.md).

## How it showed

A listener's task gave the next task to its executor, 30,000 times. The last never stored its row, and the job was
committed.

## Cause

Each task's work was part of its giver's, so the chain grew with every task, and each walk along it went one call
deeper. Spring's executors had this already, and the fix brought it to the JDK's.

## Fix

A task becomes part of the work that the earlier tasks report to.

## Test

`JobsIT.aJobMayPassThroughAnyNumberOfTasks`. Its case for each kind of executor failed before the fix, under both
versions of Boot.
