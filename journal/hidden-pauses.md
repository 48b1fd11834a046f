# A receiver-enforced effect after a pause that the clock missed

## The problem
The promises said that a receiver-enforced effect cannot land late in a virtual machine whose clock stopped with it. That was true only of
the JDBC and Kafka sinks, which measure the lease on their receiver's clock. With a host cut off and its clock stopped for 5 s, a sink
written from the manual got 283 permits 5 to 8 s after the receipt. The receiver's countdown bounds the time from the permit to the effect.
It says nothing about the age of the lease behind the permit.

## Options
A guest whose clocks all stop cannot tell. So something from outside must reach it after the countdown has started: the receiver's
time, or a new lease.

| option | verdict |
| --- | --- |
| Narrow the promise | The default would stay unsafe, with nothing to tell a user so |
| Distrust a lease once the wall clock jumps | My first plan. It passes the reproduction, whose wall clock happens to run on. But the project's own `PausableClock` stops both, and so does a hypervisor until something sets the time again |
| Refuse `receiverEnforced` without a receiver's clock | Safe, but it stops programs that follow the manual, and leaves nothing for a receiver that has a timeout and no clock |
| **Without a clock, wait for a lease that was asked for after the call** | Safe whatever the clocks do. Over 60 permits the wait was 51 to 296 ms, with a median of 184, where a permit took under a microsecond |
| **With a clock, do not wait** | `ReceiverClock.begin` gives any sink what JDBC and Kafka had |

Only the last two were built. The wait is a real cost: one thread gets about 4 such permits a second where it got 750,000, none starts during an outage, and a
limit under about 0.3 s is often missed. It sends no message, and all threads share each renewal. The refusal names both remedies. Reusing a lease that came "a moment ago" would not
do, since that moment is measured on the clock that stopped.

## Why no design is as safe and does not wait
The wait breaks the speed of a sink written for 0.2.0, so a way round it was sought again. Compare two runs that are the same until the receiver has
answered one effect. In the first, the sink starts the next countdown at once. In the second, the machine stops with all its clocks, the grant is revoked,
the receipt completes, the machine is cut off from the log and resumes, and the sink starts the countdown. The guard has the same memory and reads the same clocks
in both. So if it gives the permit at once in the first run, it does in the second, and the receiver takes the write inside its limit.

The guard must therefore learn something from outside that was asked for after the countdown began. A message that merely arrives then will not do, since it may have
been queued through the pause. That is one round trip for each permit, or for all that wait together, and the only choice is where it goes.

| the round trip goes to | a thread's permits | verdict |
| --- | --- | --- |
| the log, with the next renewal | about 4 a second | The default. It costs the log nothing |
| the receiver, in the call that starts its countdown | as many as the sink makes such calls | `ReceiverClock`. It adds no message. Any one clock outside the machine will do, if it is read after the countdown starts |
| the log, with a renewal on demand | at best one for each commit | Not built. Every busy host would keep an entry in the log that revokes share, and a thread would still be over 1,000 times slower than in 0.2.0 |
| the hypervisor, through a PTP device or the RTC | no wait | Not built. Many guests and containers have neither, and a guest cannot tell whether its RTC stops with it |
| nowhere | as in 0.2.0 | `withReceiverClock()`. It is safe where the boot clock counts pauses, which only the operator knows. Direct effects assume that anyway |

So the default stays. What changed is that the slowness is no longer silent: a guard's first wait prints both remedies.

## What I had wrong
A guard knew only that its lease was at most 3.5 s long, so it could not tell when a shorter one had been asked for. On a cluster with
2 s leases every permit would have waited 1.5 s more. The agent now writes the length into the table.

At first the wait ended with a refusal when the limit was over. One late renewal would then have looked like a lost lease, although nothing
was wrong. A limit of 500 ms or more now waits for as long as the lease lasts, and the receiver rejects what comes late.
