# A queued task runs in another request's work

## Who found it
A model tester.

## How it showed
Requests of Ann and Bob each queued a save on an executor of Spring's, by Guava's sequential executor or by a chain of
`thenRunAsync`. Inside `guard.run`, Bob's row got Ann's ticket, and her revoke purged it. Outside, his save failed. If
she was revoked while they waited, his task saved nothing. With an executor of the JDK's, no row was lost.

## Cause
`TaskWork` gives a task the work of the thread that calls `execute`. That is Ann's for Guava's worker, which drains
everyone's tasks, and for Bob's stage, which her task submits as it completes.

## Fix
A followed task remembers its giver (`GiverLink`, `Submitter`). If it finds its thread in a task's work that is no part of
that giver's, it leaves that work and enters its own. Guava's worker is carried for nobody, so no revoke can refuse it.

Simply not to carry such a task would have failed the reads of an ordinary later stage.

A stage that is given the other's value must stay, or that data would get out unchecked. So each future remembers whose
stage made its result (`Stage`), if that stage had no other work's value and ran in no other work. A stage whose values
are all its own work's leaves too. To remember the maker by the value alone would have confused two works' `true`.

## What is still open
A stage that is given a failure stays where it is, unless that work has no tickets, and its own request may not hear of
what it reads. A failure passes through stages that never run, and to follow it was not tried. So does one stay whose
value came from `completedFuture`, `complete`, a library's stage or the first of two futures.

A task also stays if it runs inside the other's handler, transaction or effect, as after `complete` there or under
`CallerRunsPolicy`, since it shares that one's connection and deadline. A library's stage, or one that the application
has wrapped in a `HandOff` itself, has no link to its giver. These cases are from reading.

## Test
`WardIT.aTaskThatIsChainedToAnothersGainsNoTicketFromIt` was the expected failure, and
`norDoesOneThatIsQueuedBehindAnothersInAnyOtherWay` is new. `norDoesAStageThatIsGivenItsOwnRequestsValue` failed without
`Stage` in all five ways, and `aStageThatIsGivenAnothersValueComesUnderItsTickets` guards the other side.
`norDoesOneThatIsGivenItsOwnRequestsFailure` is an expected failure.

## Cost
Each hand-off makes two small objects, and each stage under a permit gets an entry in a weak map. That was not timed.
A library's task in Guava's queue, such as a callback of a
`ListenableFuture`, no longer borrows the work that started the worker. Its reads and writes are refused, as they are
over an executor of the JDK's. A stage that takes the other's data from a field no longer gets its tickets by chance.

## Since the rule of one work
A stage that cannot leave now fails to save unless it states its tickets, and both works hear of what it reads. See
[one-work](../one-work.md). What stays open is a stage that has no link to its giver: a library's, or one that the application
has wrapped in a `HandOff`. `aStageThatTheApplicationHasWrappedItselfGainsNoTicketEither` is the expected failure now.

## A stage in a `HandOff`
Every `HandOff` now carries the link to its giver, so one that the application makes leaves another's work as a followed task does. Its test had
been the expected failure, and passes in and outside an effect. The cost is one more small object for each hand-off, which was not timed.

A library's stage is left, such as one that Micrometer's `Observation.wrap` has made: `norDoesOneThatALibraryHasWrapped`. To link it, the guard
would have to wrap every stage that any library adds inside a work, those of shared clients too. That has not been tried.

## A library's stage
Every stage that is added inside a work now has the link, whoever's code it is. A library's is still not followed: it brings no tickets to a thread
of its own, as of a shared client, and there it only runs. The link acts only if the stage finds its thread in another work or under another's permit.
It then leaves that work for its giver's, or else counts as a visitor, whose rows must state their tickets. No value of such a stage counts as its
own work's, since a library may hand out anyone's. `norDoesOneThatALibraryHasWrapped` was the expected failure.

The cost is three small objects for each library's stage in a work, which was not timed. A stage whose object is of two functional types is still not
wrapped, since nothing says which of them the caller needs.

## A stage of two types, and a value from a plain executor
A stage whose code has two functional types is now kept out of its host by a proxy, as a library's stage is. A stage that waits for
another work's value gets that work's tickets from the value, since the maker has left a plain executor's thread by then.
`WardIT.aStageOfTwoTypesGainsNoTicketFromTheWorkThatSetsItOff` and `soDoesOneWhoseValueWasMadeOnAPlainExecutor` failed on 0.6.0. See [every task is a work](../every-task-is-a-work.md).
