# A request did not hear of its task's effects

## Who found it
A model tester.

## How it showed
A request waited for a task on an executor of the JDK's, which fetched Ann's data inside `guard.call`. After her receipt,
a cached entry, a slow response and a saved row all still gave that data. On an executor of Spring's, none did.

## Cause
`TaskWrapper` gives a request's task a unit of work that has no owner, so `Work` never heard of its effects.

## Fix
`GiverLink` watches such a task's thread, and tells the giver of each effect that no other work there hears of. The
task's own tasks report to the same giver, and so do the parts of a request's parallel stream.

To give the task's unit an owner would have let its effects read rows under whose tickets the task's own writes are not
checked. Its guarded reads fail as before. A task that the guard does not follow still reports nothing.

## Test
`WardIT.whatATaskFetchedOnAPlainExecutorStopsWithItsTicket` was the expected failure, and
`soDoesWhatWasFetchedOnAnyOtherThread` is new.

## Cost
Each such task, and each part of a request's parallel stream, adds and removes a watcher, which was not timed. As on
Spring's executors, a request gains those tickets even if it never waits for the task. A thread that it has started keeps
its work in memory, with each ticket that an effect there names outside `Work.begin`.
