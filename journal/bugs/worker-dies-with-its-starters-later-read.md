# Open in part: a worker's jobs came under its starter's later reads

## Who found it
A model tester, who tried the fixes of this round.

## How it showed
A request started a thread and two recurring tasks, and then read Ann's row. Each gave Bob's job a `Work.begin`, as the manual
says. After Ann's revoke, Bob's jobs were refused.

## Cause
For the thread, this was a regression of [every task is a work](../every-task-is-a-work.md): a task's unit follows its giver's, and a part has its task's
tickets. Each run of a recurring task takes its giver's tickets anew, as it did in 0.6.0.

## Fix
A part that a plain task begins starts from a copy of what that task began with and has read itself, and follows nothing.
The recurring tasks are open, and no fix was tried. They need the same copy, made when they are scheduled.

## Test
`WardIT.aWorkersJobDoesNotDependOnWhatItsStarterReadsLater`, which was not run without the fix. In the tester's script the
thread's jobs now pass, and the four others still fail.

## Cost
Each such part copies its starter's sources. That was not timed.
