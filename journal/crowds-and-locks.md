# Keeping the guard's own threads ahead of a crowd

## The problem
A component whose effects all obeyed their aborts was sometimes killed, even on idle cores, so `CrowdIT` failed now and
then. Traces showed the guard's thread waiting up to 2.25 s for the lane's monitor, often while that was free. The JDK's
locks wake their waiters one by one, and each must be scheduled before the next is woken. Reading every path of the
guard's thread and of the timer's thread found more such lines.

| who waited | behind whom | now |
| --- | --- | --- |
| The guard's thread | Every start, check and close, at the core's and the lane's monitors | One `LaneLock`, which it gets next |
| The guard's thread | Callers of `awaitLease`, at the lock of its signal | A latch for each signal |
| An aborted effect | Starts, in order to hear of its abort and to close | Neither waits. A close is left to the lock's holder |
| The timer | The same monitors, in `remaining` and `close` | Neither waits |
| The timer | Writers, at the watchdog's link | Another thread looks after the link |
| The timer | All who schedule, at the lock of the JDK's scheduler | A queue with no lock |
| The timer | Other sockets' system calls, at the saved `SO_LINGER` values | A concurrent map |
| The timer | Its own polls of blocked writes, 250 a second for each socket, and its own resets | No such polls, and a pool for resets |

## Options for the lock
- A prototype put an outer monitor before the two old ones. Eight copies at once then failed 1 of 24 runs, against 8 of
  24. In review, the first of several closers still queued with the crowd while it had its sink's monitor, which the
  timer needs. A virtual thread that was next for the inner monitor could also be unmounted, with the guard behind it.
- A fair `ReentrantLock` has one line, and was not built.
- `LaneLock` has two lines, and only the first of each waits for the lock itself. It sleeps in
  `acquireUninterruptibly`, since an abort would take a bare `park` for a wait that it may interrupt.

A close can now return just before its entry is cleared and the timer is moved. A receipt or a kill then sees what it
would have seen a moment earlier.

## The second cause: code that runs for the first time
I took the locks for the whole cause, and the test still lost its component on 32 cores, in the outage with 1,024 platform
threads on full sockets. The process used three cores, and its threads were in futex waits. `-Xlog:class+load` showed
why. The writers were woken together, and ran their path of failure for the first time. They filed through the lock of
each class that it loads, at 70 to 180 ms a class, and dozens linked each lambda anew. A second outage in one JVM left 791
ms, where the first had left 630. Quicker resets had made this worse.

In a crowd of over 128 sockets, one blocked writer now gets a `HeadStart` of 80 ms. Three classes that had taken 400 ms
then loaded in 8. Loading them beforehand would cover neither the program's own code nor the next change to a hook.

## Measured
A copy of `KernelTimer` noted the least time that was left to the kill in each step of the unchanged test. The outage
with full sockets leaves least: its lead is 1.12 s for platform threads and 1.24 s for virtual ones, of which a quarter is
the peers' grace. Other work loaded the machine in all runs.

| ms left with full sockets, in each run | before | new locks | and the head start |
| --- | --- | --- | --- |
| Platform threads, 32 cores | killed; 747 | 54; killed | 674; 686 |
| Platform threads, 10 cores | 745 | 452; 448; 464 | 685 |
| Virtual threads, 32 cores | 800; 788 | 905; 874 | 798; 788 |
| Virtual threads, 10 cores | 811 | 885; 849; 807 | 789 |

The locks count when cores are short. Four copies, each sized for 32 cores, got the idle time of four busy ones. In two
such rounds, 7 of the old guard's 8 cases failed, and 4 of 8 with the new locks. A build shared the second round's cores.
In the first, the counts were 3 of 4 and 1 of 4.

What remains follows the processors. With both changes, the virtual threads' least margin was 789 ms on ten cores and 360
on two. On one core, shared with the log and the agent, they were killed with full sockets, and the old guard in its first
step. Ending 16,384 sleepers there took 1.2 s of processor time, in a lead of 1.96 s.

## What failed
- **A short grace for stalled peers in a crowd** gained about 0.2 s, and failed the test in its first run. A socket's
  permit is aborted earlier than its effect, by the allowance for freeing memory. With 50 ms of grace the reset came
  first, and all 2,048 jobs ended in a plain `IOException`. The same follows by arithmetic from the full grace in a process
  of over 2.5 GiB, or from a renewal between the two aborts. Such a job fails visibly, and can be repeated.
- **Counting a socket as seven effects in the lead,** as the prototype did, was left out. It shortens the outage that
  such a component rides out by 0.7 s, and lets the next crowd begin on the last of the old lease.
