# P12: a full guard could not be retried

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A listener discarded 5,000 valid jobs while others held the 16,384 tickets.

## Cause
A full guard threw `IllegalStateException`, which passed for the failure of the job.

## Fix
It refuses with `LEASE_EXPIRED` and `isGuardFull()`, so existing retry loops are right. A new reason would have fallen
through their switches. The thread's next `awaitLease` waits for the room, so those loops do not spin. An effect that
can never fit throws `TooManyTickets`.

## Test
`GuardCoreTest.fullGuardOpensNothingAndLetsTheCallerRetry`, whose earlier form asserted the old exception, and
`effectThatCanNeverFitIsNotToldToRetry`.
