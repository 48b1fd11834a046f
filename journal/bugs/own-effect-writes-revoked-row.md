# An effect inside a work wrote a revoked row after its receipt

## Who found it

A fixer, a model, who looked for [a task's bug](task-writes-revoked-row-after-receipt.md) elsewhere.

## How it showed

A listener called `guard.run` with its work's tickets, and read another grant's row inside it. That grant was revoked.
5.5 s after the receipt, a POST on the same thread and a file write in the effect's task both delivered the row. Without
`guard.run`, both were refused.

## Cause

The row's ticket joins the work's unit, which lies around the effect. The gate let every write of a direct effect pass,
but the effect holds only the tickets that it began with.

## Fix

A unit tells each effect in it of the tickets that it is given, even of those that it had already. If the effect does
not hold one of them, the gate gives each of its writes a permit of its own, under the effect's tickets and those. A
receiver-enforced effect is treated alike.

Requiring all of the unit's tickets would have been simpler, and wrong. A job that reads many patients' rows and then
writes each inside `guard.run` would have had every later patient refused after one revoke.

The same leak was open on a thread with no work, where the starter let `guard.run` read any row. Nothing there remembers
a row's tickets, so such a read now fails unless the effect names them, as the manual always said.

## Test

`JobsIT.anEffectCannotWriteARowThatItReadOnceThatIsRevoked`, its twin for a task, and
`anEffectWithNoWorkReadsOnlyWhatItsTicketsCover` failed without the fix under both versions of Boot. So did
`SinksIT.effectCannotWriteWhatItsUnitReadMeanwhileOnceThatIsRevoked`. `effectIsNotHeldToWhatItsUnitReadForAnEarlierOne`
checks the other side.

## Cost

After such a read, each write of the effect costs what it does in a unit of work.
