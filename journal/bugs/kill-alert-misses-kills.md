# OA4 and OA5: the alert on kills missed some, and paged for old ones

## Who found it
An independent tester, a model, with a real Prometheus on release 0.3.0.

## How it showed
After an agent's restart, a new kill within ten minutes raised no `FencelineKillAtDeadline`. After a change of leader, a
kill from long ago raised it.

## Cause
The rule took the `delta` of a sum of counts. Each count falls to 0 with its agent, and only the leader hears them, so a
new leader's sum rises from 0.

## Fix
An agent's renewal also carries the age of its last kill. A node keeps the youngest for the whole fleet, and the rule
asks whether that is under ten minutes. A counter of new kills on the leader was turned down: a new leader has no count
to compare with, so it must either page for old kills or miss those of the outage that elected it.

## Test
Two cases in `deploy/prometheus/alerts.test.yml` failed with the old rule.
`SealsTest.theStatusKnowsTheAgeOfTheFleetsLatestKillWhateverItsAgentsForget` and `ReportsTest` hold the new figure.

## Cost
The new rule sees only agents of this release, so the rules are replaced after the agents.
