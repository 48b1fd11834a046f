# Fixing the bugs of 0.5.0

Six owners each took one part, worst bugs first. Three testers looked for new bugs in c3e92095 meanwhile, and three more
then tried to break the fixes. All were models. They shared 32 cores, at a load of 30 to 130, so nothing here is a timing,
and **no fix's cost in speed has been measured.**

## What the testers found

| code | part | finds |
| --- | --- | --- |
| c3e92095 | The core | 3 stops. Four records had 82,344 requests, 145 faults and no violation, with full disks, lost unsynced writes, five nodes in sites and reused numbers |
| c3e92095 | Clients and connectors | 5 leaks, 1 loss and 2 stops |
| c3e92095 | The operator's tools | 5 losses or risks of one, 2 stops and 1 small fault |
| 05faaa1f | The fixes of the log and recovery | 3 regressions. An upgrade from 0.5.0 under load had no violation in 32,267 requests, of which about 10,000 got no definite answer |
| 05faaa1f | Those of tables, the guard and the sidecar | 7 regressions, all mended |
| cb28f898 | Those of Spring and Consents | 2 regressions. Kafka, keys, caches, Keycloak, HAPI and bulk files were not reached |

Twelve regressions in half an hour is the main lesson. Each of those fixes had a test, and its bug's script held. Most of
the regressions were valid uses that a wider refusal or a new lock now caught. The mends have had no tester yet.

A further model read every change to an existing test. It found two that had become laxer, and both are strict again: the
black-box judge passed an accepted revoke that was stored as a lift, and `AuditorIT` took either of two exit statuses.

## Causes of the open finds

| bug | cause, and a fix to try |
| --- | --- |
| `old-caller-cannot-grant-after-connector-hold` | A grant closes only a hold that it names, and older callers name none. Lifting the hold of a grant that has ended frees nothing, so that case could be served |
| `apply-revokes-an-app-grant-by-grant` | `RecoveredGrants.revokeIn` sends each revoke alone. They could go in batches while the log is closed |
| `mistaken-consent-links-two-apps` | `PatientRecord.twiceNamed` also counts a Consent that was entered in error. It was seen once, and 0.5.0 only held that grant |
| `withdrawn-node-locks-hosts-out` | `HostAdmission` renews a certificate on a node that has just been withdrawn, and the others refuse it |
| `evidence-acts-again-for-another-token` | `Replay` relies on idempotency keys, which belong to a token's name |
| `backup-elsewhere-hides-dropped-history` | A backup changes the storage for all nodes, whether or not they can reach it |
| `upgraded-table-is-not-purged` | The upgrade's mark is the same as an owner's choice. Telling them apart now means asking every owner once more |

## Full runs of the CI

| commit | time | passed | failed |
| --- | --- | --- | --- |
| 637379fd | 29.0 min | 5,430 | `SimulatorTest`, from [a fix that was then undone](bugs/lifted-hold-says-work-stopped.md), and `PythonIT`, from [a stall of the product](bugs/burst-stalls-local-api.md) |

The branch that had 0.5.0's last fixes was lost, so its three failed jobs could not be traced. None of them failed here.
