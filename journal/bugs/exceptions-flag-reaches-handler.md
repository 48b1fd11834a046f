# An exception's fields took a patient's values to an error handler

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

The application's flags and enums are blank too, unless the field is marked `@NoPatientData`. A warning names each such
field once, and the observing mode gives the warning and keeps the value.

Blanking them with no mark was tried first, with Spring's real `DefaultErrorHandler` and 100 failed jobs. A recoverer that
reads the exception's error code then stored 0 letters of 100, and each job was still blocking its partition after 50
deliveries. `retryable` and `isPregnant` are the same kind of field, so only the code's author can tell them apart.

Three other ways were not built. Giving the letter the other grant's tickets would let that patient's revoke take a valid
job's letter. Replacing the exception by its superclass would show no false flag, but would change every choice that
handlers make by class, which is the usual kind. Refusing such classes at start-up would stop any service that has an
error code in an exception, whether or not a listener throws it.

## Cost

An unmarked flag reads as false, as an unmarked number reads as zero, so a handler that chooses by one needs the mark.

## Test

`BlankFailuresTest.aCopyHasNoNumberThatMayBeAPatients` and `aCopyHasNoFlagThatMayBeAPatients` each failed without its fix.
`JobsIT.aDeadLettersOwnHeaderQuotesNoRowOfAnotherGrant` reads a marked and an unmarked flag in a real dead letter.
