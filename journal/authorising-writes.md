# The leader authorises every write

## The problem

Testers of 0.6.0 found four writes that escaped a check which their siblings had. One went to the leader with no token,
one had no key, one outlived its sign-in, and one acted before its batch was checked. Each feature had written its own
checks.

## What was chosen

A call to the leader carries a `Caller`: the token's id, and a sign-in's issuer and revision. The leader checks both in
one place, for every kind of call. `WritesTest` takes every write of the OpenAPI document from one table, and fails for
an operation that is not in it.

The check is made when the leader receives the call, and not when its entry is applied. A call that waits in the
leader's queue can therefore follow a withdrawal in the log. It was sent before that withdrawal was confirmed, which is
all that the manual promises. Checking at the entry would put callers' ids into the log, and split the groups of
revokes.

## A follower that lags, without a pause

The testers paused a real follower, and had to aim. The test runs a second API in front of a real leader, with a copy of
the settings that stays stale until someone asks it to catch up. That takes no timing, and it notes each change that
gets through, so the table needs no way to observe each operation.

## A batch that closes holds

| Design | Why |
| --- | --- |
| Check the form and the confinement first | It would pass the tester's script, and miss every limit of the ledger |
| Close the holds in the grant's own entry | It is exact. But a grant would then take positions and be fed to hosts, which changes the intake, the receipts and the model of `after`. Not built |
| A flag on the request to grant | A leader of 0.6.0 would ignore the flag, and grant |
| A lookup that carries the items, and is refused as the grant would be | Chosen. An older leader takes it for a plain lookup |

One of the grant's checks, that of ends which are being announced, clears a mark in the state. A read must not, so the
trial leaves it out. Its refusal lasts only a moment, and clients repeat the request.

## A setting that names what it replaces

The caller could have named the revision. That would have protected callers without keys, but it changes the API for
all. So the node reads the revision, the ledger refuses a change that another has overtaken, and the client repeats it
under the same key.

Nothing here was timed.
