# A bare effect got a row that it did not name, and wrote it after the receipt

## Who found it

An independent tester, a model, who tried to break [the fix for an effect's reads](own-effect-writes-revoked-row.md).

## How it showed

An application's own thread called `guard.run` with no `Work`. It got another grant's row from an `@Async` method, from
Spring's executor, or from a `@CachePut` entry, and wrote it to a file 5.5 s after that grant's receipt. Inside
`Work.begin`, each write was refused.

## Cause

Such a task is work with no giver, so it may read anything and reports to nobody. A cache hit's
guessed tickets are not compared with the effect's.

## Fix

Such a task, with its transactions and its own tasks, may read only what the effect names. A hit's guessed tickets are
held to the same rule. `Work.begin` inside the task lifts it, as it does inside the effect.

## Test

`JobsIT.anEffectWithNoWorkReadsOnlyWhatItsTicketsCover` has both cases, which were read without the fix under both
versions of Boot. It also checks that each is still read under the row's own ticket.

## Cost

An `@Async` method that a bare effect calls fails if it reads another grant's row, even if nobody uses its result. The
error names the remedy.
