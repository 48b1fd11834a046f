# A worker's jobs came under its starter's later reads

## Who found it
A model tester, who tried the fixes of this round.

## How it showed
A request started a thread and two recurring tasks, and then read Ann's row. Each gave Bob's job a `Work.begin`, as the manual
says. After Ann's revoke, Bob's jobs were refused.

## Cause
For the thread, this was a regression of [every task is a work](../every-task-is-a-work.md): a task's unit follows its giver's, and a part has its task's
tickets. Each run of a recurring task took its giver's tickets anew, as it did in 0.6.0.

## Fix
A part that a plain task begins starts from a copy of what that task began with and has read itself, and follows nothing.
Spring's scheduler takes such a copy when the task is scheduled, and a run on a JDK scheduler begins with what its giver had at the hand-off.

The same rule for every plain task would have been simpler, but a stage after `allOf` is given what its giver's other tasks have read since the hand-off.

## Test
`WardIT.aWorkersJobDoesNotDependOnWhatItsStarterReadsLater` and `aRecurringTasksJobHasOnlyWhatWasReadBeforeItWasScheduled`. The tester's script holds.

## Cost
Each such part copies its starter's sources, and each plain task walks its short stack once. That was not timed.
