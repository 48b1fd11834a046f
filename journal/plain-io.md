# Holding plain I/O

## The problem
`guard.run(ticket, permit -> file.write(record))` was the first example in the manual, and it leaked. The permit closed
when the lambda returned, and the record lay in a `BufferedWriter` until 8 s after a receipt that said "acknowledged".
A socket's send queue, a child process and a task for another thread did the same. The leases were never at fault.

The abort did harm of its own. It was one interrupt. That closed a `FileChannel` which all patients' jobs shared; an
inner permit's close cleared it, so that the outer effect ran on into the kill; and it did not end a wait for a database lock.

## Options

| option | result |
| --- | --- |
| Sinks alone (`GuardedFile`, `SocketSink`, `GuardedProcess`, `HandOff`) | Built first (ffbbd6a), and kept. They mend nothing for someone who has not heard of them, and old programs leak as before |
| See the I/O with JFR's events, and refuse | Not built. An event comes after its write, and a write into a buffer has none |
| Instrument the JDK, and refuse plain I/O in an effect | Not built. It breaks `Files.writeString`, which is safe, and every program that logs in an effect |
| Instrument the JDK, and route plain I/O through the sinks | Chosen. `BareIoIT` and `StuckIT` use only calls that the first release had |

The JVM loads the agent into itself through its diagnostic MBean, so it needs no option and no second process.

## What it costs
`InterceptionBench`, three JVMs each way, on a shared 32-core machine under other load:

| | without | with |
| --- | --- | --- |
| `open` | 55 to 95 ms, 4 MB | 527 to 691 ms, 40 MB |
| a character written outside any effect | 13 to 15 ns | 13 to 14 ns |
| an empty effect | 1.2 to 1.3 µs | 1.2 to 1.3 µs |
| an effect that writes a line to a buffer | 1.4 to 1.9 µs | 2.2 to 2.9 µs, with the flush |
| an effect that writes to a socket | 3.3 to 4.4 µs | 8.0 to 10.7 µs |

Once the host's watchdog held a copy of each socket, the socket write rose to 15 to 20 µs.

The drill's components opt out, as hundreds share a machine and their effects are over when they return. A guard that opts out
registers as `kernel-timer-sinks-only`, because the receipt would otherwise claim what only the component knows.

## Gentler aborts, and what they cost receipts
`AbortBench`: one log node, 25 revokes that each meet one open effect.

| the effect | median | worst |
| --- | --- | --- |
| none | 11.6 ms | 17.4 ms |
| sleeps | 9.6 ms | 25.3 ms |
| calls `check()` | 10.4 ms | 40.5 ms |
| writes to a channel, and checks nothing | 32.3 ms | 43.2 ms |
| computes, and polls only its interrupt flag | 512.4 ms | 533.4 ms |

Only the last is much slower than under an immediate interrupt. Nothing tells such a thread from one that is about to
use a library's shared channel, and half a second on its own patient's receipt is the smaller harm.

## Things that the obvious design gets wrong
- **An exception from beneath a buffer** loses or repeats other jobs' bytes. An aborted writer is stopped at the top of the stack, and its last flush goes through.
- **A pool that starts a thread during an effect** would serve everyone under that effect's tickets. Only a task from the effect's own code is carried over.
- **`Statement.cancel` on a silent server killed the process.** The driver makes the statement wait for its cancel, which waited for the server. The
  guarded data source's test of a silent server found it. The cancel now has its own thread, and leaves a statement to any sink that is already watching it.
- **An aborted effect still has a `ROLLBACK` to send.** Its socket writes go on under its own permit, which stays open until they have drained.
- **Killing a child's descendants first made a shell run its next command.** `sleep 7; echo secret >file` wrote the file, before the receipt
  but because of the abort. The process group now dies first.
- **`try (Permit p = guard.begin(...))` leaked exactly as `run` had.** Making such a permit current would nest each in the one before, so that a
  loop of overlapping permits inherited every earlier patient's ticket. A thread's newest covers it, and none is nested.

## A second look, with everyday code
Twenty-seven small programs used forms that the first hooks had not been written for, and 18 of them leaked after a complete receipt.
The hooks had followed the tests' examples: a lambda for a task, and a write on the effect's own thread.

| what leaked | options | choice |
| --- | --- | --- |
| The JDK's `HttpClient`: 1 MB arrived after the receipt, as its own threads write | Refuse it in an effect, which breaks the commonest client. Or follow the request to its connection | Follow it. HTTP/1.1 is forced, since a reset under HTTP/2 would hit other patients |
| A named `Runnable`, a subclass of `Thread`, a `TimerTask` | Wrap it, which breaks a priority queue's casts and cannot be done to a thread. Hook the pool's loop, which a running worker never enters again. Or hook the task's own `run` | The last. Its class is rewritten at its first hand-off |
| Later stages of a future, a parallel `forEach`, Spring's `@Async` | | Wrapped like first stages. A refused `whenComplete` still runs, with a failure, as it often releases a semaphore |
| `transferTo` and `Files.copy` to a socket, which use `sendfile` | | The socket is hidden behind a plain channel, so the JDK copies by `write` |
| A plain connection's `commit` or `executeBatch` after the effects that filled it | Leave it to `GuardedDataSource`, which an old program has not heard of. Or note the tickets on the connection | Note them, and make the call an effect. The guarded source had the batch's leak too, in auto-commit mode |
| gzip, zip, `Channels.newWriter` | | Flushed, the first two with `SYNC_FLUSH` |

`ObjectOutputStream` has no lock, so a flush at the effect's end is not safe beside another thread's write. Each primitive is instead drained within
its own call, under whatever lock the writer holds. That adds a block header of two bytes to each; the time was not measured.

Writes to the asynchronous channels are refused. Holding them was considered and not built: a completion handler writes the rest from a thread outside
the effect, and a wait for a file's write would never end on the channel's own executor, so that the timer would kill the process.

Under load the abort's own interrupt harmed others: with eight threads on one `HttpClient`, two of them revoked all the time, 5 of 89,000
valid requests failed, four traced to "connection closed locally". None did when no `send` was interrupted, and the client alone, with no guard, failed one
bystander in 56,000 under interrupts. So a `send` now counts as a sink, and is interrupted only after half the lead: 0 of 108,800.

## A deadlock in the last flush
`DeadLettersIT` hung in one full run, and then in 3 of 32 runs side by side. A `PrintStream` writes text through two writers of its own, which lead back into it. The hooks noted them as buffers, and the effect's end flushed them.
That locks the writer and then the stream, while `println` locks the stream and then the writer. 0.2.0 has the same code. The guard now flushes the stream that owns them.
Hooking `flushBuffer` instead would have been wrong, since a `BufferedWriter` calls it in the middle of a long write. The new case in `BareIoIT` did not finish within 50 s on the old code.
