# A child that has exited leaves bytes in a socket

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
An effect's child wrote to a slow peer and exited. The kernel delivered the bytes after the receipt.

## Cause
The guard can reset only a socket of which it has a descriptor, and it copies those just before it kills a child.

## Why the socket cannot be followed
Once the child has gone, its socket belongs to no process, and resetting it needs `CAP_NET_ADMIN`. Copying while the
child lives is a race that a short child always wins. Only stopping the child at each `connect` is exact.

A prototype in C did that with a seccomp listener, as an ordinary user on Linux 7.3. It stopped the leak: after the
child had exited, the peer got the 4,096 bytes that it already had and a reset, against 30,000 without it. But it harmed
children that work today, with nothing revoked:

- The kernel refuses the filter without `no_new_privs`, which takes `sudo` and every other `setuid` program away.
- A process can be under only one listener. A second failed with `EBUSY`, so no child could start under a container
  runtime that uses one.
- The copy keeps the connection open. A child that closed its socket and ran on for 2 s kept its peer waiting for the
  end for 2.01 s, against 0.00 s. Curing that needs a stop at every `close` too.

The copy would also go with the component, and needs the right to trace. So it was not built into the guard.

## Fix
A child under tickets starts with a seccomp filter that refuses internet stream sockets, and `io_uring`, with `EACCES`.
Datagrams and Unix sockets stay, so name lookups and local services work. The guard prints the remedy the first time
that such a program fails, and the observing mode names each program that would get the filter. A declared program
keeps its network, and so does every child of an observing guard, which is why `ChildSockets` stays.

| how to set it | |
| --- | --- |
| `setpriv --seccomp-filter` | The util-linux 2.38 of Debian 12 lacks it |
| A network namespace | Containers usually may not make one, so every child would be refused there |
| A filtered thread of the JVM that forks | The JDK's process reaper may be started from it, and would pass the filter on to the common pool |
| **A few lines of Perl before the command** | Built. Debian and Ubuntu always have Perl, and its absence is refused by name |

## Cost
`curl` and `sudo` no longer work in such a child, and a 32-bit program is killed. The filter was run only on x86-64.

## Test
`SocketQueuesIT.childThatWouldExitWithBytesInASocketCannotConnect` replaces the expected failure.
