# L10: wrong answers at the edges of names and times

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

A grant could not be revoked as a list spelled it. A lookup found a grant live after the 400 that said that it had
ended. The end of 9999 in New York became the year 10000.

## Cause

Names were checked only as given, the end was only scheduled, and the year was checked before the zone was applied.

## Fix

A grant is checked in its canonical form too. The answer waits for the revoke. Later times count as the last moment of
9999, since callers use that day for "never". A grant that already has such a name is revoked as it was first spelled.

## Test

Three tests in `EdgesTest`. All fail on the jars of 0.3.0. The tester's script now exits with 0.
