# A reset that needs neither the JVM nor the watchdog

## The problem
A JVM whose GC log is on a stalled disk runs no Java code and cannot die, so its sockets go on sending. The watchdog
resets them, but it is one process, and is killed after 1 s without a processor. `StuckExporterIT` showed the send queue
being read after the receipt when both happened.

## The options
| option | what it gave |
| --- | --- |
| The agent calls `SOCK_DESTROY` | Tried with `ss -K` in a network namespace. Of 3,910,656 bytes written, the reader got the 113,152 that it already held. Without `CAP_NET_ADMIN` the call was refused, and it got them all. Our units and manifests give the agent no capability, and this one would let it change the host's firewall. |
| A second watchdog | Not built. It costs another JVM, and the starvation that kills one kills both. |
| A socket filter on the echoed TCP timestamp | Not built. It is the only clock that an unprivileged filter can read, but a window of data leaves before any echo is late. |
| **`io_uring`: a poll of the socket's timer, linked to a `connect` to `AF_UNSPEC`** | Built and kept. It needs no privilege and no second process. |

## The choice
The watchdog already gets each deadline as a timerfd, so the kernel waits on that same timer, and a renewal costs
nothing more. The kernel makes the reset on the thread that asked, even while that thread sleeps at a safepoint. That is
0.3 s before the kill, so it also covers a large process whose memory takes long to free.

Three details came from reading how `io_uring` runs its requests, and were not measured.
- A completion interrupts the thread that made the request. A writer's own thread would so get stray partial writes, and
  would lose the request when it ended. One thread of the guard's makes them all, a moment after the first write begins.
- Before Linux 5.17 a linked request holds its socket open, which is the fault of every other holder. It is off there.
- The socket is then found by its number when the timer runs out. A sink whose timer may have run out therefore keeps
  its descriptor until the kernel has answered, or another connection could be reset.

The first build mapped too little of the ring. Its thread died, and every test of writes still passed, since this is
only a second line. Only the test with a dead watchdog shows that it works.

## What is left
Where a seccomp profile or the kernel forbids `io_uring`, only the watchdog acts. A thread that is stopped or dead makes
no reset either, so a stuck process that someone also pauses or kills still needs the watchdog. That is three faults at
once, and stays the known issue `stuck-sender-outlives-its-watchdog`.
