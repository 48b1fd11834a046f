# Fixed: a doubted end was revoked at a limit of holds

## How it showed
It was found by reading. If a grant's patient had 1,000 open holds, or the grant had been held 2,047 times, the log could
not hold it at a doubted end, and revoked it. A wrong clock thus still purged its data.

## Fix
The patient's limit does not count for such a hold, and a grant has one last hold that is never lifted. See
[measured-time](../measured-time.md#limits-of-holds).

## Test
`WrongClocksTest.aPatientsLimitOfHoldsTurnsNoDoubtIntoARevoke` and `norDoesAGrantsLimitSinceItsLastHoldIsNeverLifted`.
