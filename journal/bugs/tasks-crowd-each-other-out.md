# A listener's tasks filled the guard, and refused each other's commits

## Who found it

An independent tester, a model, on a real service.

## How it showed

With no fault and no revoke, a batch listener that started a thread for each of 1,000 jobs made 42,144 runs for 71
offsets. Jobs of 2,000 tickets crawled on eight `@Async` threads too, and a job of 9,000 could not commit at all.

## Cause

Each task is an effect under its call's tickets, and its commit or send opened them a second time. Tasks were let in until
the guard was full, so the oldest one's commit was refused, and the partition went back to it.

## Fix

In a full guard, a receiver-enforced permit shares the slot's entries of the direct effects around it, as a task already
did with its origin's. An entry stays shown until both have closed. The ticket of a row that the job has read still needs
room of its own.

## Test

`OffsetsIT.aCommitOrASendNeedsNoRoomBesideItsJob` failed without the fix, under both versions of Boot.
`GuardCoreTest.commitInAFullGuardSharesTheEntriesOfTheEffectAroundIt` checks that a shared entry stays shown.

`GuardCoreTest.commitInAFullGuardHasRoomForTheTicketOfARowThatItsJobHasRead` is the expected failure. Such a commit could show one
entry for every grant, but that entry would have to be kept free, and every receipt would wait for it. That was not built.
