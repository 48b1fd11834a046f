# A doubt from before the declaration was forgotten

## Who found it
An earlier developer, a model.

## How it showed
A grant under a refused denial stayed live after `hold fleet-upgraded`, unless someone loaded the denial again.

## Cause
A run that could place no hold recorded no doubt, so that programs of 0.4.0 could still read the patient's record.

## Fix
`KeptDoubts` keeps them in records of their own. The declaration, each load and each HAPI server place their holds. The
same goes for a hold that meets a limit.

## Test
`HapiWithoutHoldsIT.aRefusedDenialIsHeldOnceItCanBeUnlessItWasReplaced`. I made no run of it without the fix. On a real
upgrade, a model tester saw 13 of 14 kept doubts end as expected. The other held a grant that was made again just after
its load.

## What failed, and what is left
The grant is still live until the declaration. No fix is possible, since older guards ignore holds and a revoke would
destroy data on a guess. `aRefusedDenialStopsAccess` stays an expected failure.

## Cost
Two more calls for each load, and for each server every 10 s. The doubts have 3.2 MB of room. Nothing was timed.

## At a patient's limit of holds
That limit now refuses a connector's hold only on a grant that is held already: see
[the fix and its test](failed-commit-still-revokes.md#at-a-patients-limit-of-holds). A grant that has been held 2,047
times still stays live, since its cell has no room to say otherwise.

## Connectors now need holds
They [refuse a log that takes none](../connectors-need-holds.md). That page says which cases are left.

## Remembering that holds were on: weighed, and not built
An audit proposed that a server start in an outage only if its database notes that it has once seen holds on. That stops no
access. The patient's denial then meets a server that is down, where today it gets 422 and the words that the grant stays
live. The grant is as live in both, and a plain server, which has no database, could never start in an outage. Since
release 0.6.0 refuses such a fleet at every other start, only a first upgrade of a connector during an outage is affected.
