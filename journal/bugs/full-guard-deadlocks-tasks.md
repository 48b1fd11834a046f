# Effects that filled the guard waited for their tasks for ever

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Twenty effects of 1,024 tickets each waited for a task. None ended, and every other job was refused.

## Cause
Since a full guard invites a retry, a task waited for the room that its own origin held.

## Fix
In a full guard, a task shares the slot entries of its open `Origin`, and an entry is cleared when the last effect that
has it ends. The tickets are then shown before they are checked, as ever. Failing the task would have lost one that
nobody joins.

## Test
`HandOffsIT.effectThatFillsTheGuardCanStillJoinItsTask`. Without the fix, that failed. The tester's script then exited
with 0. `GuardCoreTest.taskInAFullGuardSharesItsOriginsEntriesUntilBothHaveClosed` checks that the entry stays shown.
