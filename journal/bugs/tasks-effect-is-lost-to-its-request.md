# Open: a request does not hear of its task's effects

## Who found it
A model tester.

## How it showed
A request waited for a task on an executor of the JDK's, which fetched Ann's data inside `guard.call`. After her receipt,
a cached entry, a slow response and a saved row all still gave that data. On an executor of Spring's, none did.

## Cause
`TaskWrapper` gives a request's task a unit of work that has no owner, so `Work` never hears of its effects.

## Why it is open
It was found too late for an attempt. The design to try is that such a task, and each task that it gives, reports its
effects to the giver's owner.

## Test
`WardIT.whatATaskFetchedOnAPlainExecutorStopsWithItsTicket` is an expected failure.
