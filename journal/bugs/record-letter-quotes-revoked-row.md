# KA5: a dead letter quoted a row of another grant

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A record listener's exception quoted a stored row, and a dead-letter handler got the text after that row's revoke.

## Cause

As for [P23](dead-letter-quotes-another-patient.md).

## Fix

The same fix, since it goes by the tickets of all that the call read.

## Test

`JobsIT.aDeadLetterQuotesNoRowOfAnotherGrant`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script was not rerun.
