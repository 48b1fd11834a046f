# Q3: a receipt left out open work that its host had reported

## Who found it
An independent tester, a model, with a record of requests under random faults on release 0.3.0.

## How it showed
The status named a component as holding a receipt. Its agent crashed, the effect ended, and the next agent reported. The
complete receipt had no `open_work`.

## Cause
A hold lived only in the host's latest report, and the log kept work only once an agent reported that it had stopped.
The next agent had never seen it.

## Fix
When a host's incarnation changes, or the host leaves the registry, the log keeps the holds of its last report. That is
done at the change and not at the next report, since the component may depart in between. They are kept with no time,
and used only if nothing else names the component: "stopped by now" would be false if the effect outlives its agent, and
would hide a later kill.

## Test
`SealsTest.aSealNamesWorkThatAnAgentReportedBeforeItWasReplaced` failed before the fix.
`workThatOutlivesItsAgentKeepsTheTimesThatTheNextOneReports` holds the other side.
