# Half open: an exception's fields took a patient's values to an error handler

## Who found it

A second reader, a model, who compared the manual with the list of known issues.

## How it showed

The [copy of an exception](own-error-handler-quotes-another-grant.md) kept its whole numbers, flags and enums. A lab value
in such a field could go into a dead letter that lacks its ticket.

## Cause

Handlers choose retries by such fields, and nothing says which of them hold data.

## Fix

A number is now kept only if a library's class declares the field as a number, as for an HTTP status. Those of the
application's classes are zero, and so is a parser's rejected value.

Flags and enums are still kept, which stays a known issue. Blanking them was tried, with Spring's real
`DefaultErrorHandler` and 100 failed jobs, outside a service. It closed the leak. But a recoverer that reads the
exception's error code then stored 0 letters of 100, against 100 of 100, and each job was still blocking its partition after
50 deliveries. A blank flag is also a value: `retryable` reads as false, and a handler that stores `isPregnant` stores a
wrong answer. The two are the same kind of field, read by the same code, so no rule can keep the one and blank the other.
Giving the letter the other grant's tickets would let that patient's revoke take a valid job's letter.

## Test

`BlankFailuresTest.aCopyHasNoNumberThatMayBeAPatients` failed without the fix. `aCopyHasNoFlagThatMayBeAPatients` is an
expected failure.
