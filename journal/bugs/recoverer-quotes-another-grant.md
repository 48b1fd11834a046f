# A recoverer stored an exception that quoted another grant's row

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

An application's recoverer put the exception's text in its letter, which had only the job's ticket.

## Cause

Only the headers of Spring's own recoverer were cleaned.

## Fix

At first only the recoverer of a `DefaultErrorHandler` got a copy without messages. Withholding the whole letter would
have lost the job's data. Now [every error handler gets such a copy](own-error-handler-quotes-another-grant.md).

## Test

`JobsIT.aRecovererIsToldNothingOfAnotherGrantsRow`. It failed before the fix under both versions of Boot, and passes
now.

## Cost

Such a recoverer cannot log the message.
