# A job gained the ticket of a stage that its sender had set off

## Who found it
A model tester, on real processes.

## How it showed
Ann's listener had an idle stage on a shared future. Bob's request completed that and then sent a job, which Ann's revoke dropped.

## Cause
The stage ran as an effect inside Bob's work, which took it for a source of its own.

## Fix
The host hears nothing of a stage. See [every task is a work](../every-task-is-a-work.md).

## Test
Each host in `ProgramsIT` saves or sends after it has completed the future, and may gain none of Ann's tickets. That test
failed on 0.6.0. The tester's script holds.

## Cost
See that page. It was not timed.
