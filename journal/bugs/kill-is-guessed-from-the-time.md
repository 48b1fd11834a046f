# R7 and K23: a kill at the deadline was guessed from the time of exit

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
The guard shows its timer's deadline in its slot, and the agent looks for an exit at each turn of the last 0.3 s before
it. An exit is a kill only if the timer was armed and due. Counting from the lease before was not built, since it would
name more kills only by calling more crashes kills.

The two may be in different time namespaces, so the guard also shows when it made each request. The request that the
agent saw soonest gives the difference between the clocks. That estimate errs late, and 50 ms are allowed for it.

An agent that had just started placed a frozen guard's deadline too late, by the age of its last request. The guard's
origin is now a whole hour on its clock. Until it sees a second request, the agent takes the clocks for one if its
estimate is within a lease after a whole hour. One time namespace in a thousand fits that by chance.

What remains is what nobody can see: a crash between the agent's last look and the deadline. The manual defines
`killed_by` in that way.

## Test
`aKillIsNamedThoughTheGuardFrozeBeforeItTookItsLastLease` and `aCrashShortlyBeforeTheDeadlineIsNotCalledAKill` in
`ReportsTest` were expected failures. `killsAreToldFromCrashesWithoutTheLogAndInAnyTimeNamespace` came with the fix.
So did `agentThatStartsAfterAGuardFrozeNamesItsKill`. `aCrashAfterTheAgentsLastLookCountsAsAKill` asserts the limit.

## Cost
The guard makes two more stores whenever it sets its timer, which is a system call anyway. The slot has revision 1.
