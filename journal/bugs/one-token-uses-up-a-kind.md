# K13: one token can use up a kind of request

## Who found it

A model that read the manual and the journal of 0.3.0.

## How it showed

It was not run. Open requests were limited by their kind alone.

## Cause

Only memory was shared out among tokens.

## Fix

Beyond each limit there is a quarter as much again, for tokens that hold at most a sixteenth of it. A bulk revoke still
makes grants wait, by design.

## Test

`AdmissionTest`. It needs the new interface, so it was not run without the fix.
