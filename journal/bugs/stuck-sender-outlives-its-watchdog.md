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
