# Logs and declared destinations take writes from revoked work

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A unit of work whose ticket was revoked wrote a patient's text to a log, and to a declared file. The second is
declared-output-passes-after-revoke.

## Cause
Both are taken to hold no patient data.

## What failed
A patched gate refused every such write by a thread with a revoked ticket. Log4j then threw `AppenderLoggingException`
at the line that reported the job's abort. An asynchronous appender also writes on a thread that has no tickets, so that
refusal did not stop its text.

## Fix
`WriteGate.objection` checks the thread's tickets. It lets an open effect through, even an aborted one, because the
receipt still waits for it. A lost lease counts like a revoke, since a host that is cut off hears of none.

- A write to a declared destination throws. Integrations that guard a destination themselves, as for Tomcat's sockets
  and an export's unnamed file, use `Integration.declareOwn`, or a 403 could not be sent.
- `LogHooks` takes a line on the calling thread, ahead of any queue, and logs a new one with the level, the call site and
  the exception's class. Editing the event would have left arguments, markers and the context map to find.
- Fenceline's own lines pass unless they carry an exception. They are how an operator learns that a listener has paused.
- Beneath a buffer or a logger, nothing is refused again. A revoke between the two checks would otherwise garble a shared
  buffer, or stop an appender.

It is a check and no permit. A permit would arm the kill timer around each line, so that a full pipe to a log collector
could end the process. So a line that has passed its check can still arrive late, and text that is logged after
`guard.run` has returned carries no ticket. Valid work loses its log text during an outage. A reviewer, a model, saw that
`System.out` may be a program's result, which the first fix then lost in silence. That now marks the unit as aborted.

Receipts still do not list declarations (receipt-omits-declarations). The registry has only what a guard says when it
opens, and a declaration can come at any later time. That needs a new message from the slot to the log, and a new field
in the receipt.

## Test
Six cases of `LogsIT` and two of `OpeningIT` failed without the fix. Spring's `GateIT` covers Logback under both versions
of Boot. No test covers Log4j's `AsyncLogger`, which is hooked in the same way as its plain logger.

## Cost
`InterceptionBench` ran in three JVMs each, on four cores of a busy machine, under a unit with one ticket. A line of
`java.util.logging` with no handler took 187 to 256 ns, against 58 to 61 ns without the hook. A character to a declared
file took 458 to 804 ns, against 275 to 449 ns. Both grow with the unit's tickets. An effect that writes a buffered line
took 4.4 to 5.7 µs, against 4.5 to 4.9 µs.
