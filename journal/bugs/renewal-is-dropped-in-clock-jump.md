# A renewal during a jump of the clocks was dropped

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

Under a `(clock jump)` hold, a request with `extends` got 200 and changed nothing.

## Cause

An end can be extended only before it has passed, and that was judged by the time after the jump.

## Fix

From version 6 of the entries, it is judged by the time that has passed either way.

## Test

`WrongClocksTest`.

## Wrong turns

Subtracting the jump from the entry's early edge, as the old code did elsewhere, counts it twice while the log's time
covers both readings. It is subtracted from the late edge.

## Cost

The hold stays until the old end is no longer in doubt, even if the new end is beyond both times.
