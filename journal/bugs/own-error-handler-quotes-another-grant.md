# An error handler stored an exception that quoted another grant's row

## Who found it

A fixer, a model, listed it as a known issue. An independent tester, a model, found [the case of a header
function](letter-header-quotes-patient.md).

## How it showed

An error handler of the application's own class put the exception's text in a letter that had only the job's ticket.

## Cause

The text was removed in two places downstream: from Spring's own headers, and before the recoverer of a
`DefaultErrorHandler`. All other code got the exception itself.

## Fix

The listener's advice throws a copy without the text, so nothing downstream can have it, and both of the other places
are gone. `BlankFailures` makes the copy as serialization does, without a constructor of the exception's class, so
handlers and retry topics choose as they did.

A first version set to zero each number that an exception's text showed. That took the index out of a
`BatchListenerFailedException`, and a good job became a dead letter, which an existing test caught. Spring's two
exceptions now keep their fields, and another class of that kind gives way to its superclass.

## Test

`JobsIT.anErrorHandlerOfTheApplicationsOwnIsToldNothingOfAnotherGrantsRow`, which was an expected failure, and
`aDeadLettersOwnHeaderQuotesNoRowOfAnotherGrant`. Both failed before the fix under both versions of Boot.

## Cost

The messages of a batch of several patients are only in the debug log. A handler cannot choose by a message or by a
field that holds text.
