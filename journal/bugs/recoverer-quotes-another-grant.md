# A recoverer stored an exception that quoted another grant's row

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

An application's recoverer put the exception's text in its letter, which had only the job's ticket.

## Cause

Only the headers of Spring's own recoverer were cleaned.

## Fix

`Recoverers` gives the recoverer of a `DefaultErrorHandler` a copy without messages, if the failed call had tickets
beyond the job's. Withholding the whole letter would have lost the job's data. An error handler of another class still
gets the exception itself, since Spring's handlers choose their retries by it. A copy would also lose the job that a
`BatchListenerFailedException` names, and with it the rest of the batch. That half is the known issue
`own-error-handler-quotes-another-grant`.

## Test

`JobsIT.aRecovererIsToldNothingOfAnotherGrantsRow`. It failed before the fix under both versions of Boot, and passes
now.

## Cost

Such a recoverer cannot log the message.
