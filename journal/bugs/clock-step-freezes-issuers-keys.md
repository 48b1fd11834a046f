# A step of the clock froze an issuer's keys

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A node's clock was an hour ahead and was put right. For that hour the node refused a new key, and took one that was
withdrawn.

## Cause

The library's cache and rate limit go by the wall clock.

## Fix

`IssuerKeys` keeps the copy, on the monotonic clock, with the same five minutes, 50 minutes and two fetches a second.
The library has no setting for its clock.

## Test

`IssuerTokensTest.theCopyAgesByTheMonotonicClockAndOutlastsAnOutageOfUnderFiftyMinutes`.

## Cost, and what is left

The library refreshed ahead of time in the background. Now the tokens that meet a stale copy wait for the fetch, once in
five minutes.
