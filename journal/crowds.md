# Aborting a crowd

## The problem
A guard may have 16,384 tickets open. With 16,000 effects asleep, a revoke of their app had the kernel kill the process, although every
effect ended on its interrupt. Five things grew with the crowd, and any one of them could use up the time.

| cause | change |
| --- | --- |
| Each close looked through all open effects for the earliest deadline | Count the effects at the armed deadline, and look only when the last has closed |
| Each abort started a thread, under the lock that every close needs | Hooks start outside the lock, in a pool that adds one thread at a time while any is queued. About 300 threads serve 16,384 aborts |
| Reading a platform thread's stack, to see whether an interrupt is harmless, stops the whole JVM | It gets 50 ms, and then an eighth of the time. The other threads are interrupted after the grace period |
| Each aborted socket kept a thread polling | The polls are timer tasks. 4,000 full sockets closed in 0.76 and 0.84 s, and in 1.4 and 2.1 s before |
| During a recall, each new effect looked through all open ones for its own thread's | An index by thread, built only then |

## Linear was not enough
With the first three changes, the test's first run was still killed in an outage, at a load average of about 140 on 32 cores. An outage leaves
only the abort lead, 1 s. These are the times from the abort to the last close, on the same shared machine at a load average of 50 to 85:

| effects asleep | time |
| --- | --- |
| 50 platform threads | 13 ms |
| 16,384 virtual threads | 0.11 to 0.34 s |
| the same on two cores | 0.49 and 0.60 s |
| 16,384 platform threads | 0.96 s |

So the lead grows by 60 ms for each 1,024 open effects, to 1.96 s at the limit. The price is that a full guard rides out an outage of
about 1.3 s and not 2.3 s. I tried 90 ms first. The test then hung on a busy machine, most likely because a renewal that is 0.7 s late
refuses part of the crowd, which it did not yet try again.

I also tried to interrupt any platform thread in a timed wait without reading its stack. 4,000 of them ended in 104 ms and not 540. But some timed waits
carry the interrupt on, to a channel that other jobs share, so I dropped it.

## What it does not cover
A process that gets no processor time for the whole lead is frozen as far as anyone can tell, and is killed. Sockets were tried up to 4,000, since each takes
four descriptors in the test.
