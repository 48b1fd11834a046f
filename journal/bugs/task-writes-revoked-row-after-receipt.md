# A listener's task wrote a revoked row after its receipt

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A task on a JDK executor read another grant's row. It posted the text, or wrote it to a file, 5.5 s after that grant's
receipt.

## Cause

The task was an effect under the tickets that its giver had at the time, and never gained those of what it read.

## Fix

[The task's work](tasks-send-lacks-what-it-read.md) is entered inside its effect, as a listener's is, so each write is
checked under all that it has read. A first version entered it around the effect. That mended the task's rows and
records, and left this bug as it was.

## Test

`JobsIT.aTaskCannotWriteARowThatItReadOnceThatIsRevoked`. It failed on the first version under both versions of Boot.
The tester's script exits with 0.
