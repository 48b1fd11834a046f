# The first fixes of 0.6.1

Seven owners worked on the rules, beside five testers. All were models, and they shared one machine of 32 cores at a load
of 50 to 150, so nothing was timed there.

## What the testers found

Three tried 0.6.0 itself, in parts that nobody had tried. Two then had half an hour each with the first fixes. Their
scripts are in [bugs/scripts](bugs/scripts).

| Part | Finds | What held |
| --- | --- | --- |
| The core of 0.6.0 | Three, all in recoveries. One left every new node dead. | Power cuts that drop unsynced writes (50,001 requests), two upgrades from 0.5.1 under 93 faults, and 643 answers from an era that was only in the archive. |
| Its clients and connectors | Seven. Four were leaks on a plain HAPI server. | 260,726 Go calls and 9,543 requests at the gateway under 26 faults, and two polling receivers. |
| Its operator's tools | Six, with no loss or leak. | Three recoveries in a row under load, and sign-in with Keycloak 26.7.3. |
| The fixes to time, access and limits | Five, all with a wrong clock. Three came from the fixes. | Two recorded runs with wrong clocks (57 faults, 45,089 requests), and an upgrade from 0.6.0 under 22 faults (12,581 requests). |
| The fixes to Spring, connectors and erasure | Nine. Two came from the fixes, and one was a fix's own gap. | 22 kinds of hand-off in one request, and Keycloak through a mistyped mapper. |

Five of the last fourteen finds were new with the fixes. Four of them answered a doubt too strongly: with a hold of newer
grants, a stop of all leases, a revoke for another tenant, or a refusal of another patient's jobs. So a fix needs a test
from the valid side before it needs a second case from the bad one.

In one run of two recoveries, the tester's checker flagged 11 effects under a hold. The tester put that down to the
checker forgetting its own lifts, and did not run it again. That recorder is in `bugs/scripts/power-and-recovery`.

## What no tester has run

The fixes to authorisation, sign-in, restores, weights, Kafka, the sweep of a database, signals, Python's `COPY` and casts
were only read. Nobody but its author has tried what came later: leases by any path, hosts that are set aside, the end of
a withdrawal's day, a recovery's last event, and the mends for the testers' finds.

Two further models read each change to an existing test. They found none that hid a fault, and seven that checked less.
Their authors mended most of those.

## What the fixes cost

The suite's `crowd` ran three times on each build in turns, on a quiet machine of 32 cores.

| Build | p50 ms | p99 ms | The log's cores | Killed |
| --- | --- | --- | --- | --- |
| 0cc82f9c | 17.5, 17.4, 17.4 | 70.1, 59.3, 61.0 | 5.3, 5.1, 5.2 | none |
| f6fa7839 | 17.9, 18.2, 17.4 | 62.1, 60.3, 59.7 | 5.2, 5.1, 5.1 | none |

The p99 is unchanged. The median was up to 0.8 ms higher in two runs of three.

## Open bugs as tests

A tester's script can now be an open bug's expected failure (`verification/open-bugs`). Porting each to a `@KnownBug`
would have taken longer than most fixes. A script gets three tries, since some need a race, and a bug that shows once is
there. A check that could never fail was the other choice, and would let a fixed bug stay on the list, as four scripts'
bugs did in its first version.
