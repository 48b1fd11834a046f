# A permit under a hold was stored and never granted

## Who found it
A model tester, on release 0.5.0.

## How it showed
HAPI stored it, answered 503, and made no grant after the lift. The patient's denial of another app got 503 too.

## Cause
The check before the commit ignored holds, any failed grant of the patient failed the write, and the outbox dropped an
entry whose grant had failed.

## Fix
The check refuses the permit with 422, and only for the write's own Consents. If a hold comes between the check and the
commit, the entry stays until the lift.

## Test
`HapiJpaIT.aPermitUnderAHoldIsNotStored` and `aPermitWhoseCommitMeetsAHoldIsGrantedAfterTheLift`. I made no run without
the fix. The tester's script now holds.

## Cost
Such an entry is sent again, with a log line, each second until the lift.
