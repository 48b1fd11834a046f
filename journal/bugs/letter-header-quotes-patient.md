# A header function put another grant's value in a dead letter

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A `DeadLetterPublishingRecoverer` with `setHeadersFunction` copied the exception's message into a header of a letter
that had only the job's ticket.

## Cause

Spring's own recoverer got the exception itself, and only Spring's own headers were cleaned.

## Fix

As for [an error handler of the application's own](own-error-handler-quotes-another-grant.md).

## Test

`JobsIT.aDeadLettersOwnHeaderQuotesNoRowOfAnotherGrant`. It failed before the fix under both versions of Boot.
