# Open: an asynchronous request once passed the gate with no permit

## Who found it

The full CI, on 37e5870b.

## How it showed

In `ClientsIT`, a new `HttpClient`'s `sendAsync` with no permit did not fail. The same case passed on Java 17 and 21 in
that run, and on all three in the earlier runs that were looked at.

## Cause

Not known. The only change to the guard since the last run that passed was 91ab1611, whose new paths need a request's
parallel stream, which this test lacks. So the fault is probably older, but that was not shown.

## Fix

None was tried, for lack of time.

## Test

`sendsUnderCurrentTicketsAndUnderNoOthers` showed it once. No test shows it every time.

## Cost

[The mends of that commit were taken out](../fixing-0.5.0.md#the-mends-that-were-taken-out).
