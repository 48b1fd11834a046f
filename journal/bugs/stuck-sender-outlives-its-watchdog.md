# A sender that cannot die outlives its watchdog

## Who found it
A fixer, a model. `StuckExporterIT`'s reader once saw no reset, at a load average of about 150. That run left no log, so
a starved watchdog is the likely cause and not a proved one.

## How it showed
An exporter had a thread stuck on a stalled disk, and the host's watchdog was killed. The reader got the send queue
after the receipt.

## Cause
The watchdog has the only other descriptor of the socket. It is killed after 1 s without a processor, and a stuck
exporter cannot lend its sockets to the next one.

## Why it is open in part
The kernel [now makes the reset by itself](../kernel-resets.md), where it allows that and the process has not been
paused or killed.

Only a running process that has the socket can reset it, and each further holder can be lost in the same way. A holder
without a kill timer, such as the agent, would keep the socket open whenever it froze
([export-sockets](../export-sockets.md)). The watchdog now raises its own priority, which it only inherited before.

These were thought through, and not built.

| option | what it leaves |
| --- | --- |
| The sender drops incoming packets with a socket filter while it has no watchdog | A sender that is stuck first, which is the usual order |
| The ring's own polling thread (`SQPOLL`) makes the reset | It stops and dies with its process, and needs `io_uring` too |
| `TCP_USER_TIMEOUT` | A reader that reads at all |
| The next watchdog takes the sockets with `pidfd_getfd` | Components in another container or of another user, and it needs their deadlines |

## Test
`StuckExporterIT.norIfTheWatchdogDiesMeanwhile` failed before. `norIfIoUringIsForbiddenToo` is an
expected failure.

## Why no fix is left
Once every holder of the socket has stopped, nothing can reset it. Refusing sockets wherever `io_uring` is forbidden would close one of the two cases, and would stop all sending there for a leak that needs a
stuck sender and a dead watchdog at once.

## A limit on unsent bytes was built, and dropped
An audit noted that containers forbid `io_uring` by default, and proposed `TCP_NOTSENT_LOWAT`. On loopback, a socket with a stalled reader took 4.1 MB without
it, and 143 kB with a mark of 128 KiB. Sending 512 MiB took 0.16 to 0.20 s of the sender's processor without it, and 0.08 to 0.14 s with it, in three runs each on a busy machine.

[The patch](../little-unsent.patch) gives each guarded socket a mark of 256 KiB wherever the kernel cannot reset it. In its test, a stalled reader's queue fell from 3.0 MB to
under 400 kB. But with `io_uring` forbidden, `SocketQueuesIT` then hung, in a test that writes 400 kB before its peer reads. A program that works outside a container
would so hang inside one, and a write that used to return would keep its effect open. The mark cannot close the leak either, since the kernel always takes some bytes that
it cannot yet send. That is a stop in plain use for a smaller leak after two faults, so it was left out.
