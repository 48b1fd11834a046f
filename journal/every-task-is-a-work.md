# Every followed task is a work, and no stage stays in its host

## The problem
Three releases each mended the hand-offs that a tester had shown, and 0.6.0 still had seven bugs of the kind. Code could run in four
states: as a work, as a bare unit with a `Submitter` behind it, as a stream's part with no permit, or as a `Visit` in another's work.
Each output asked a different one for its tickets. On 0.6.0, 500 generated programs show 71 faults.

## The design
1. The guard asks the giver to make a work of each task that it follows, on any thread. Listeners' tasks had always gone that way.
2. Unless the thread is the giver's own, the task first leaves that thread's work and permits, even an open effect.
3. If it may be given another's value, its giver takes that other's tickets as a guess. So outputs are checked under them, and rows must
   state their tickets. The host learns nothing.
4. A unit has *firm* tickets and *fetched* ones. The fetched are those of earlier effects, and all that the whole work has at that moment.

`Visit`, `Submitter`, `TaskGiver`, `Holdings.Waiter` and `Work.behind` are gone. The first step added 673 lines to the product and deleted 734, and took `Work` from 834
lines to 757, partly by moving `Giver` out.

## The options
| Option | Verdict |
| --- | --- |
| Add an effect's tickets to the unit like a row's | Not built. In a loop of `guard.run` over patients, each row would gain all earlier tickets, and one revoke would stop the rest. Hence the two classes. |
| Show fetched tickets only to the gate | Not built. Exports, Valkey and sends read `Permit.tickets()`, so the safe answer must be the default, and only inference opts out. |
| One unit for a work and all of its tasks | Not built. Each open effect would gain what any sibling reads, so Ann's revoke would stop Bob's effect. |
| Report to the direct giver | Not built. A relay of tasks would nest without end. |
| Delete `Stage` too | No. On Spring's executor the host of a stage is whoever submitted it, and `Stage` is what tells a work's own value from the host's. |

## Wrong guesses
- **That a plain thread's `Work.begin` could be an ordinary part.** `WardIT` hung at once: the part took its request's lack of a reader, and its
  read was refused. A tester then showed that it also took the request's [later reads](bugs/worker-dies-with-its-starters-later-read.md).
  So one trace of the old states remains, `Role.PLAIN_TASK`. It also keeps the rule that such a task's row has only its effect's tickets.
- **That a stage may flush every persistence context of its thread.** One that the application made may be in use elsewhere by then. This was found by reading.
- **The oracle, twice.** It called it needless to refuse a change to a stored row after another source was read, but the manual counts that row as a
  second source. And in 3 of 2,500 programs, a failed stage rolled back the host's transaction that it had joined, as Spring does. Both cases are now allowed to be refused.
- The first run of the test hung for ten minutes, because its "scheduled" jobs were tasks of a request with no reader. A hang now fails at once.

## The test
`ProgramsIT` joins three kinds of read, effects and six outputs by 14 hand-offs and five kinds of stage, under a request, a listener or a scheduled job. A second work
about Bob sets the stages off. Each text names the grants whose data it holds, so the oracle needs no model of the starter. CI runs 500 programs.

Seeds 2 and 3 ran 10,000 programs with 14,538 outputs, and none had a ticket too few or another patient's. That was before the last two fixes, after which only
the 500 were run. A file's tickets are read from its permit, and not shown by a revoke. The programs have one effect's ticket for Ann, no virtual threads and no events.

## The check of the test
A second model read `ProgramsIT`, whose author had narrowed its rule against refusals twice. The rule did not require every use that the manual shows.

- It required an output only in a program that had just one, and at most one source. It never required an insert or an update, a scheduled job's send or write, or any write
  or cache's entry after two sources. Nothing checked that a program with no output finished, or that a refusal named a remedy.
- The first narrowing was right for a row that had been read. But it counted the effect around a change as a second source too, which the manual does not.
- The second was right for a stage that fails inside its host's transaction. But it excused the host for any failure of the other program.

`ManualsUses` now follows each program by the manual's rules, up to the first step that may be refused. Every output before that must appear, a program with no such
step must finish, and every refusal must name a remedy. There is also an output that states its tickets, since that is the remedy.

The stricter rule found [two needless refusals](bugs/manuals-uses-were-refused.md), and the new steps found [a leak](bugs/workers-part-misses-its-tasks-effect.md). It also
found a refusal that is right and that the manual had not explained: a changed entity's sources are those at its flush, and so include what its transaction reads after the change.
The manual and the rule now say so.

On the code before these fixes, the 500 programs of CI show 93 faults. After them, 10,000 programs of a new seed let out 15,695 outputs, and showed four faults:
- One was [a leak](bugs/effects-stage-misses-its-values-tickets.md), which is fixed. Only the 500 were run again after that.
- Two were [a needless refusal](bugs/stages-effect-stops-its-host.md), which is open.
- One was a stream's part that had read a row inside an effect, and had to state its record's tickets. The rule for plain tasks has always covered such parts, since another part may
  have read another patient. The manual had not said so. It does now, as does the test's rule.

The test still reads a file's tickets from its permit. Inside an effect, the gate needs fewer than those: it leaves out what was read before the effect, as the manual says.

## What was left
Three bugs were left open at first, and have since been fixed: [a later effect](bugs/later-effect-omits-earlier-ticket.md), [another work's future](bugs/shared-task-result-loses-its-tickets.md)
and [a worker's reads](bugs/worker-reads-for-its-starter.md). For the last, a plain task's right to read was taken back.

## What it costs
Nothing was timed, since the machine was shared. A plain task and a stream's part now each make a work, and a stream's fork walks the stack once. A future on one of Spring's executors makes two works, as a listener's did before.
