# P23: a dead letter quoted another patient

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Ann's letter held Bob's value in its exception headers, after his revoke.

## Cause

The exception comes from a work of many tickets, and the letter has only its job's.

## Fix

A letter keeps the exception's message and stack trace only if it has all the tickets of the failed call.

## Test

`JobsIT.aDeadLetterQuotesNoOtherPatient`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's
script, rerun, exits with 0.

## Cost

Such a letter names only the class of its exception.
