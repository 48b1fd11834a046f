# A refused task's future never completed behind a wrapping executor

## Who found it

An independent tester, a model, left it as a lead. A fixer, a model too, reproduced it.

## How it showed

A listener called `CompletableFuture.runAsync` with Spring Security's executor around one of Spring's. The job was revoked
while the task was queued, and `whenComplete` never ran, so whatever waited for it waited for good.

## Cause

The starter lets a future's task run, and the guard refuses the code inside it. It did not know a future inside a wrapper,
and refused the wrapper.

## Fix

A task counts as a future's if it holds one in a field of the type `Runnable`, through up to four wrappers. A wrapper that
keeps its task in any other way is still refused whole, which is a known issue. Letting every task run until its first
write would cover it, but would start the code of jobs that are revoked or have moved.

## Test

`OffsetsIT.aRefusedTasksFutureCompletesBehindAWrappingExecutor` failed without the fix, under both versions of Boot.
`andBehindOneThatKeepsItInAList` is an expected failure.
