# Spring infers tickets only on a thread that is in exactly one work

## The problem
The starter infers a row's tickets from what its work has read, and holds a response to the effects of its work. Both go wrong
on a thread that is in no work, or in two. Each earlier fix followed one more executor, and each tester found another.

- In no work, an effect's tickets reach nobody, so a response outlives them. That is a leak.
- In two works, a row gets both patients' tickets, and is purged with either. That is a loss.

## The rule
1. An application's effect on a thread that no work would hear of is refused (`BareEffects`). No further executor then needs
   a hook. Fenceline's own libraries are exempt, by the package of the direct caller, since their effects are outputs.
   So is the thread that starts the application, for which no request waits.
2. A task that cannot leave another's work is a `Visit`. Both works hear of what it reads. If the host has any ticket,
   the task infers nothing, and the host takes its reads for guesses. Tasks that it gives to Spring are visits too.
3. A task that is no work has no job. Inside an effect its rows get just the tickets that the effect names, or fail.

## The options
| Option | Why not |
| --- | --- |
| A hook for each executor | There were five known ones left, and no end to them. |
| Give the application a wrapper of the guard that refuses | Permits and queued lines compare guards by identity. |
| Make every followed task a work, and delete `Stage`, the waiter and `Work.behind` | It was the plan, and is the simpler design. Without `Stage`, every stage that is given its own request's value would have to state its tickets, and `WardIT` shows five such uses that work today. It also changes the one case that is left. It has not been built. |
| Refuse every visit's saves | A dispatcher with no tickets that completes others' futures is common, and mixes nothing. |

So this adds two small classes where the plan deleted code.

## What it costs
A bare `guard.run` on a thread of one's own needs `Work.begin` around it. In the observing mode it is only reported. A library's
effect on such a thread costs a walk of a few frames, which was not timed.

## Tests
The three expected failures had shown each bug. `norDoesANewRowIfItsRequestHasReadJustOneOtherPatient` passes unchanged. The
other two demanded that the save or the fetch succeed, which the rule forbids, and now demand the refusal.

Seven cases of `JobsIT` show what an effect with no work may read. Their assertions are unchanged, but the effect is now begun as
a library's job is, since the application's own would be refused.

## What a tester found
A model tester tried over 20 ways to hand work on. A task that nobody follows can still call an `@Async` method or give a task to
one of Boot's executors. That gets a fresh work with no giver, so its effect is not refused, and the request does not hear of it.
The rule's sentence "with no work, refuse" was thus not enough. Refusing such a hand-off from any thread but the starting one has
not been tried, and would also refuse the threads of other frameworks. It stays in `nested-task-is-lost-to-its-request`.

A reviewer, also a model, found two more by reading. A visit counted as mixed only if the giver lacked a ticket of the host's, but
`complete` gives the giver those very tickets as a guess. And the giver did not hear of a cache's guessed sources. Both are mended,
the second without a test of its own.

## Since then
The simpler design [has been built](every-task-is-a-work.md), and `Visit` is gone.
