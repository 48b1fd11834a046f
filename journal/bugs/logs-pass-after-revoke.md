# Logs and declared destinations take writes from revoked work

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A unit of work whose ticket was revoked wrote a patient's text to a log, and to a declared file. The second is
declared-output-passes-after-revoke.

## Cause
Both are taken to hold no patient data.

## Why it is open
The gate cannot tell such text from the line that says that the job was refused, or from the offset that records that it
was dropped. To refuse the one loses the other, and the manual promises that neither is lost:
`LogsIT.abortedEffectAndRevokedUnitStillReachEveryLog` makes the same writes and requires the opposite. An asynchronous
appender also writes on a thread that has no tickets, so a refusal would not stop the text.

A patched gate refused every such write by a thread with a revoked ticket. Both tests below then passed, and that test
of `LogsIT` failed: Log4j threw `AppenderLoggingException` at the line that reported the job's abort. The two kinds of
text reach the gate by the same calls, so no gate can pass the one and stop the other.

## Test
`OpenBugsIT.logTakesNoTextFromWorkThatIsRevoked` and `declaredFileTakesNothingFromWorkThatIsRevoked` are expected
failures.
