# A call that completed nothing gave a shared future its tickets

## Who found it
An independent tester, a model, who tried to break [a new fix](joined-future-loses-tickets.md).

## How it showed
Requests called `complete` or `completeOnTimeout` on a shared future that was done. After one caller's revoke, every
other patient's request got 403.

## Cause
The hook counted each caller as a giver.

## Fix
It leaves a future alone that is done, and no longer follows `completeOnTimeout` or `obtrudeValue`.

## Test
`WardIT.aRowTakesNoGuessFromAFutureAndNoTicketFromASignal` now makes such a call.
It was not run without the fix, and no cost was measured.
