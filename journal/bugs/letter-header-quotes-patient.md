# A header function put another grant's value in a dead letter

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A `DeadLetterPublishingRecoverer` with `setHeadersFunction` copied the exception's message into a header of a letter
that had only the job's ticket.

## Cause

Spring's own recoverer gets the exception itself, and only Spring's own headers are cleaned.

## Fix

None, and no code was tried. Retry topics choose their destination by the exception's class, which a copy may lose. It
is part of the known issue `own-error-handler-quotes-another-grant`.

## Test

That issue's expected failure shows an error handler of the application's own, and not this case.
