# A process's first effects

## The problem
In `box-storm`, with no fault, the kernel killed 270 to 490 of 1,000 healthy components 3 to 4 s after their first jobs arrived. Release 0.4.0 killed none.

## How I found it
A copy with an eighth of the components and jobs, on four cores, lost 40 of 125 in the same way. Sampling each thread's `schedstat` showed where the cores went. For 35 s the
components' compilers took 1.1 to 1.6 cores and their workers 0.8 to 1.5, with 80 to 140 threads waiting for a core. The log's nodes got 0.65 cores in all. Both agents lost touch with
the log for half a second, 2 s into the jobs. The guards then had to abort or renew with a thirtieth of a core each, and the kills came at the ends of two leases.

One process, fed by a script, showed why. Its first job loaded 104 classes, most of them lambdas and method handles that the JVM must generate, and set off a full collection. Its first
hundred jobs had 750 methods compiled. Its first abort loaded classes and started threads on the thread that renews the lease. Since 0.5.0 a write to a Unix socket also
[holds a second permit](bugs/unix-socket-is-read-after-receipt.md), which put the gate's stack walk, a timer and a pool of threads on that path.

## Which release did it
The same script, two runs for each release in turn, in milliseconds of CPU. The last column is from another script, which gave jobs to two processes of each release in one crowd.

| | job 1 | jobs 1 to 100 | first abort; second | a later job |
| --- | --- | --- | --- | --- |
| 0.4.0 | 59, 51 | 258, 237 | 32, 22; 7, 9 | 0.38, 0.44 |
| 0.5.0 | 119, 111 | 381, 351 | 25, 18; 6, 7 | 0.52, 0.53 |
| 0.5.1, as this work began | 103, 108 | 335, 331 | 18, 17; 9, 9 | 0.53, 0.53 |
| now | 12, 16 | 107, 84 | 5, 7; 6, 3 | 0.49, 0.50 |
| now, with no wait for a Unix socket's reader | | | | 0.39, 0.40 |

So 0.4.0 already had most of the surge, and 0.5.0 added half as much again. All of the later jobs' extra cost is the wait for the reader: half for its permit, and half for watching the queue. **I found
no second step in the components,** although 0.5.1 killed several times as many as 0.5.0. I did not bisect the log. A kill costs a restart of over a second of CPU, so a small difference can grow.

## The change
The first `Guard.open` in a JVM takes a throwaway guard through renewals, effects and aborts, on a private table, before the real one registers (`Rehearsal`). Every program gets that, and
the drill is unchanged. These are milliseconds of CPU for one of the drill's components, from one run each in turn on a shared machine. A later job took 0.42 to 0.63 ms in each row.

| rounds rehearsed | start | job 1 | jobs 2 to 20 | jobs 21 to 100 |
| --- | --- | --- | --- | --- |
| before | 1,309 | 133 | 136 | 167 |
| 0, so only a renewal, two aborts and a file's write | 1,354 | 34 | 143 | 193 |
| 256 | 1,331 | 25 | 94 | 52 |
| **1,024** | 1,522 | 18 | 46 | 63 |
| 2,048 | 1,527 | 16 | 49 | 69 |

I expected 256 rounds to do, since the JVM asks for a method at about its 200th call. But it drops a request whose method has not run for 50 ms, and the rehearsal ended before the compiler
had caught up. What is left is mostly the JDK's selector and the component's own code.

The look at a Unix socket's queue had a loop too. If its timer found a request unanswered after 400 ms, it began to poll, from 1 ms up to 20, with two threads woken for each look. So a slow
host made more work. It now looks once and renews the wait. The copy of the socket also no longer allocates two direct buffers for each job.

With all of that, the small copy killed none of 125. The compilers were done after 9 s, and the components used 1.1 cores in the measured run where they had used 2.1, for a quarter more jobs.

A second run, on a later commit, also killed none.

## At full size
Three runs of the suite's `crowd` on a quiet machine of 32 cores, at febf16e2. They were not in turn with the old code, whose figures are in [one-suite](one-suite.md): 272 to 490 killed, and a p99 of 153 to 1,705 ms.

| p50 | p99 | killed | the components' cores | the log's | the agents' | seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 18.5 | 182 | 0 | 10.2 | 5.9 | 2.7 | 245, with 2.6 cores stolen |
| 14.3 | 93 | 0 | 11.6 | 6.1 | 3.0 | 206 |
| 11.6 | 70 | 0 | 11.1 | 6.2 | 3.1 | 199 |

No work was lost, and no receipt took a second. **The p99's target of 50 ms is missed,** and I did not trace why. Release 0.5.0 had 77 to 80 ms and 0.4.0 had 50 to 56, with 8.2 to 9.1 cores for its components. So my
guess is the two to three cores that the wait for a reader still takes, on a machine that has few to spare. One run with that wait taken out would test it.

## What I did not build
- **Priority lent by the agent.** The shipped agent has no capabilities and another user, and in a container it cannot see the component's threads, so it could not raise them. Where it could, a raised
  thread would still wait at a safepoint or a lock for a worker that was not raised. And the guards' threads were running: on average each ran 3 to 5 times a second throughout.
- **A short time slice for the guard's thread,** which `sched_setattr` gives without privilege since Linux 6.12. I pinned workers with an effect open to one core with busy loops. With 400 loops all
  survived, even on the old code. With 1,000, all eight ordinary ones were killed, and the four with a slice of 0.1 ms finished. But the drill has about 40 threads to a core, and a systemd unit that
  filters `@resources` would have the call kill its process. That crowd spared the log, which suggests that the drill's kills needed a starved log too.
- **A cheaper wait for a Unix socket's reader.** The effect's own entry could stay shown in place of a second permit, for 0.045 ms a job. That is a new state in the core, for a tenth of the cost of an
  empty job in a cold process. The profile is flat, since each job runs with cold caches.
- **Priority for the drill's log nodes.** That would change the test.
- **A rehearsal of TCP, JDBC and the other hooks.** It would need a listener or a server, which `open` should not make.

## Since then
The leader's loop now [takes priority](bugs/cold-log-falls-behind.md) where it may, which is the case in a drill that root runs. `box-storm` has not been run with that, nor without the wait for a reader. Both need a quiet machine of 32 cores.

## Timed again
At 93808c68, with the loop's priority and the cheaper agent, three runs of the crowd killed none. Their p99 was 66, 63 and 57 ms, where febf16e2 had 70, 93 and 182 on other machines.
