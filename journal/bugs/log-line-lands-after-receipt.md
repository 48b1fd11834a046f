# A log's line arrived after the receipt

## Who found it
A reviewer, a model, who read [the first fix for logs](logs-pass-after-revoke.md).

## How it showed
A line passed its check, and then waited behind a stuck output or in an appender's queue until after the receipt.

## Cause
The line held no permit, and its event had no tickets.

## Fix
`HeldLine` writes a unit of work's line as a direct effect. `QueuedLines` keeps the tickets with the event, and an
appender that takes it from a queue asks for a permit again, or withholds it. To bypass the queue would have been
simpler, but would make callers wait for the very outputs that they had put behind one. A permit without a kill timer
would only have delayed the receipt.

An appender that buffers returned before its bytes had left. `BufferedLines` now flushes one of a file or a stream after
each line that has tickets, under that line's permit. Other lines are still buffered.

## Why a part is open
An appender that gathers events for a database, a mail or a collector has no flush that the guard knows. A write to a
declared destination is still only checked, and so is the line of a guard that allows no direct effects. No fix for
those was tried. Two more cases were given up to keep valid work
going: [very many tickets](strangers-revoke-kills-printing-job.md) and [a closed guard](close-withholds-valid-queued-lines.md).

## Test
`HeldLinesIT` and `LogbackQueueIT`. No test covers Log4j's `AsyncLogger`, whose events are hooked too. One case of
`LogsIT` had required that a queued line be written after its revoke. It now has that line written before the revoke, as
does the case with Log4j's queue. The expected failure for a buffer became
`HeldLinesIT.lineThatAnAppenderWouldBufferLandsBeforeTheReceipt`, whose four appenders all failed without the flush.
`OpenBugsIT` has the one for a closed guard.

## Cost
A process whose line is stuck, as behind a full pipe, is killed if that line's ticket is revoked or its lease ends. So is
one that is paused in a line. The first fix had avoided that on purpose. In an outage, lines are withheld about a second
sooner, and they are withheld while the guard is full. Each line under tickets costs a direct effect, and a queued one
costs two. It costs a flush too. That was not timed.

## The two cases that had been given up
The plan was to withhold such lines. That would have brought back the two bugs for which they were given up, so each has a
fix that keeps valid lines.

- A line's permit names up to 8,192 tickets, which is half of what a guard can have open. Beyond that it stands for every
  grant, so a printer that is stuck for seconds can be killed by a stranger's revoke. That stops work, and leaks nothing.
- A closing guard passes no line unchecked. It waits for up to 10 s while appenders go on taking lines from their queues. A
  queue that nobody works on, such as a `MemoryHandler`'s, has its lines withheld afterwards.

`effectsQueuedLineOutlastsItsGuardOnlyIfItIsLive` demanded an unchecked line after the close, so
`closingGuardWaitsWhileItsQueuedLinesAreBeingWritten` has replaced it. The former expected failure passes unchanged, in
`HeldLinesIT`. The new one is an appender that gathers lines, which is a library's buffer like any other.

## Why the rest stays open
This is from reading. An appender that gathers lines is [a library's buffer](refused-bytes-leave-with-next-patient.md), and has no general fix. A guard with no direct effects has no timer, so nothing bounds a
write once its check has passed. The only way left is to withhold every line that has tickets there, and every write to a declared destination. That loses valid logs, and undoes what a declaration is for, so it was not built.

## The audit's proposal
It was to withhold ticketed text from every unknown appender until that is declared, and every such line in a guard with no direct effects. Neither was built, for these reasons, which are from reading.

An appender that sends what it has gathered from a thread of its own has no permit there, so the gate refuses it already unless its destination is declared. Its users would lose
every request's lines at the upgrade, add a second declaration, and have the same leak as before. What would be gained is the appender that sends a batch on the thread of whoever logs next.

A guard with no direct effects now holds a permit without a timer for each line, as for [a Unix socket's reader](unix-socket-is-read-after-receipt.md). The receipt so waits until 2 s after
the line began, and no text is lost. `HeldLinesIT.receiptWaitsAWhileForALineOfAGuardWithNoDirectEffects` failed without it. Its first version passed without the fix too,
since it let the line go after a fixed time that a cold revoke outlasted. It costs one more permit for each such line.
