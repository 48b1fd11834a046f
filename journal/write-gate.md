# Refusing writes that have no permit

## The problem
The guard followed an effect's data through 47 hooks, and allowed whatever they missed. On 0.2.0 each of these wrote
seconds after a complete receipt: a task given to a virtual-thread executor's `submit`, a task from a second jar,
OkHttp's queue, a refused `exceptionally` callback, a Jackson generator closed later, and a request that read a row,
waited, and wrote a file. Each earlier repair had added a hook, and each new look had found more.

## Options
A throw-away prototype on 60f61fd6 tried 14 ways out.

| design | leaks of 14 |
| --- | --- |
| The hooks alone | 10 |
| A gate on the JDK's write methods in place of the hooks | 6, of which 3 are new |
| The same, which also checks a unit of work's tickets at each write | 4 |
| That gate beneath the hooks | 2: a library's buffer flushed by another patient's effect, and a mapping |

The last was built (7756f30a). The gate knows that a thread has a permit, and not whose bytes these are. So the hooks
stay: they are what keeps one patient's task from running inside another's effect. They are frozen, with one exception.
A virtual-thread executor's `submit` was added to the point for its `execute`, because the gate alone refused its valid
writes too, and the manual had promised them.

A parallel stream's `map` was refused on every thread but the caller's. That needed no new hook: the stream's parts already passed the hook on `fork`, which
ignored the JDK's classes. Inside an effect they now run as effects, whatever the stage. A unit of work still follows only `forEach`, since a stage that
read a row would hand its value back without its tickets.

A task that a library wraps, as Guava's executors do, stays refused, and the exception now names `HandOff`. The guard sees only the library's class, and cannot
tell a wrapper of this effect's code from a worker that drains every patient's queue, as OkHttp's does. To follow the second would put one patient's bytes under another's permit.

## Decisions within it

**Refuse at the top of the JDK's buffers, not only at the descriptor.** The prototype refused at the descriptor, and the
bytes stayed in the `BufferedOutputStream` and left with the next patient's. Poisoning the descriptor cures that for a
write with no permit, but a revoke must not close a shared output. So a write to a JDK stream follows its fields down to
the descriptor, and is decided before any byte enters. That has a second gain: flushing or closing such a stream needs no
permit, so a shared gzip file is still opened and closed outside any effect. The prototype broke that.

**A unit of work writes through.** Its permit closes after each write, so the buffers are flushed under it. Two other
designs were thought through and not built. Tagging a buffer with its last writer, and discarding on a revoke, corrupts a
compressor and needs a lock across layers. Letting a unit keep the buffers of a file that it opened itself fails when that
file is a shared one, opened lazily by the first request. The price is in the table below.

**Netty's native transports are hooked, not refused at load.** The prototype made their library fail to load, so that
Lettuce fell back to NIO. But the embedded agent and the export server use epoll themselves, and whichever came first
would have decided for both. The gate now sees each native channel's `doWrite`, where no permit counts.

**Logs are known by their writer.** Reading each framework's configuration gives the files but not the rolled archives,
and only for Spring. The nearest class outside the JDK, found once for each descriptor, gives both, in plain Java too. It
also lets an aborted effect's audit line through, of which 85 in 89 had been lost.

**The gate outlives the guard.** An escaped task can run after `close`.

**A descendant is found by a resource limit.** Python's `subprocess` with `start_new_session` leaves the session and closes
the inherited pipe. An environment variable is lost to `env -i`, and a subreaper cannot say whose orphan it has. The soft
limit on file locks is inherited through all of these, and Linux does not enforce it.

## Observing a unit of work
The observing mode let a request's plain write through after a revoke, and said nothing. Release 0.2.0 did not hold that write either: its hooks on files and sockets
looked only for an open effect, and its manual listed the case among what no starter can hold. So the mode had lost nothing, but a team could not see the leak.

Refusing the write was the other option. The mode exists for a service whose harmless destinations are not yet declared, and those writes would then fail in every revoked request
and every outage, and arm the kill timer. So the gate checks the unit's tickets, holds nothing, and reports. The report asks for no declaration and is not counted, since a team that
declared the destination to quiet it would keep the leak for good. Bytes that were written in time and wait in a send queue are neither held nor reported.

## What it costs
`InterceptionBench`, three JVMs each way, on a 32-core machine with a load average of 100 to 300, so only the orders of
magnitude can be trusted:

| | `withoutInterception()` | by default |
| --- | --- | --- |
| a character to a buffer over memory, outside any effect | 6 to 12 ns | 45 to 65 ns |
| the same over a declared file | 9 to 12 ns | 150 to 184 ns |
| a line to a buffered file under a unit of work | 19 to 45 ns | 4.5 to 9.1 µs |
| an effect that writes a line to a buffer | 3.0 to 3.4 µs | 4.2 µs |

Installing the hooks takes 1.2 to 1.3 CPU-seconds and 59 to 62 MB, where 0.2.0 took 0.7 to 0.8 and 43 to 45, in three JVMs each, run
in turn. A unit's write also checks every ticket that the unit has, so a request that reads and writes many rows one
by one takes quadratic time. `guard.run` round the loop avoids both costs.

## Wrong guesses
- "The gate admitted each byte in a JDK stream as it went in" was false for `ObjectOutputStream.writeObject`, zip entry
  names and the zip file system. An independent check of 48 writers found that `close` sent what had been refused.
- The first refusal on a socket was thrown beneath `NioSocketImpl`, which on Java 17 drops the cause.
- OkHttp reads the response after a failed write, so a refusal took its whole read timeout of 10 s. A poisoned socket is
  now shut down. One that was refused for a revoke cannot be, and still waits.
- Two copies of the guard in two class loaders refused each other's effects. They now share a list of gates.
- The exit hook's frame had no locals, so a second agent that rewrote the same method failed verification.

## A component that obeyed, and was killed
`DeferredOutputIT` once lost its JVM on an overloaded machine. With 3,000 idle processes and eight spinning ones to a core, 6 runs of 12 did, all while a revoke
ended a child that had left its session. The permit stays open until searches of `/proc` find no descendant, and those took about 370 ms of CPU, which
that JVM did not get before its deadline. For 3,600 processes, the session and the lock limit take 17 ms to search, the pipe 45 ms more, and the JDK's `descendants()` 130 ms.
The cheap signs now come first, and `descendants()` is skipped once the child itself has exited. Under the same load, none of 12 runs was killed. The search still grows with the host's processes, so enough load still ends in the kill.

The same runs showed that a zip file whose `close` was refused stayed open. Its finalizer tried again, was refused by the gate, and left an empty temporary file.

## What is left
A library's own buffer can keep bytes that were refused for a revoke, and send them under the next permit. Only closing
the output would stop that. `ClientsIT` shows that the common HTTP, S3 and Redis clients drop such a connection themselves.
