# Open: a queued task runs in another request's work

## Who found it
A model tester.

## How it showed
Requests of Ann and Bob each queued a save on an executor of Spring's, by Guava's sequential executor or by a chain of
`thenRunAsync`. Inside `guard.run`, Bob's row got Ann's ticket, and her revoke purged it. Outside, his save failed. If
she was revoked while they waited, his task saved nothing. With an executor of the JDK's, no row was lost.

## Cause
`TaskWork` gives a task the work of the thread that calls `execute`. That is Ann's for Guava's worker, which drains
everyone's tasks, and for Bob's stage, which her task submits as it completes.

## Why it is open
It was found too late for an attempt. Simply not to carry such a task would fail the reads of an ordinary later stage,
and [lose its effects](tasks-effect-is-lost-to-its-request.md). The design to try is that a followed task leaves the work
and the effect that it finds on its thread, and enters its own giver's. Guava's worker must then not be carried.

## Test
`WardIT.aTaskThatIsChainedToAnothersGainsNoTicketFromIt` is an expected failure.
