# An upgraded node showed a lifted hold as open

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

Under a leader of 0.5.1, a search on an upgraded node answered without `closed`.

## Cause

That leader ignores the part of the query that asks for them.

## Fix

Such a query is kept back from a leader before 0.6.0, and the caller is told to ask that leader.

## Test

`MixedReleasesTest.aLeaderThatWouldCallEveryHoldOpenIsNotAsked`.

## Cost, and what is left

Not timed.
