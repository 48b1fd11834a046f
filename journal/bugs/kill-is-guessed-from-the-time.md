# R7 and K23, open: a kill at the deadline is guessed from the time of exit

## Who found it
An independent tester, a model, on release 0.3.0, who knew no steps that repeat it. The lead engineer, a model, found
steps.

## How it showed
One receipt in seven did not name a kill. The manual also admits the reverse, that a crash shortly before the deadline
is shown as a kill.

## Cause
The agent calls an exit a kill if it comes four fifths of a lease after the lease that it last gave the guard was asked
for. A guard that freezes before it takes that lease dies at the end of the one before. If the two are over 0.7 s apart,
as after an election or on a busy machine, the kill comes too early to count. That repeats in memory. It is not proved
to be what the tester saw.

## Fix
Not tried yet. Counting from the lease before would name more kills and call more crashes kills. The guard should
instead show its timer's deadline in its slot, which settles both to within a poll.

## Test
`aKillIsNamedThoughTheGuardFrozeBeforeItTookItsLastLease` and `aCrashShortlyBeforeTheDeadlineIsNotCalledAKill` in
`ReportsTest` are expected failures.
