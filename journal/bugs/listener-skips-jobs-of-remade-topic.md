# A seek to an old offset skipped the jobs of a new topic

## Who found it
A model tester, on release 0.6.0. The same tester gave the lead about `Membership`.

## How it showed
A paused listener's topic was made again. An old job then failed once, its error handler went back to offset 50, and 50
of 80 new jobs never ran.

## Cause
The owner's commits from the earlier topic were ignored, but its seeks were trusted.

## Fix
A seek is only a number, so nothing shows its topic. `StaleSeeks` lets none go forwards until the owner has taken new
jobs and polled again. Allowing seeks up to the last job that was fetched would fail if that poll had been put back.
`Membership` now confirms itself with the lowest offset that it has fetched, and not with the first.

## Test
`GuardedQueueIT.aSeekToAnEarlierTopicsOffsetSkipsNoJob`. It fails on the jars of 0.6.0. The change to `Membership` has
no test of its own.

## Cost
An outage during the first poll of the new topic can repeat that poll's jobs.
