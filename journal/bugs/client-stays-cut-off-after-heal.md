# The Java client stayed cut off after the network had healed

## Who found it

A tester, a model.

## How it showed

After a cut of 40 s, revokes waited 22 s more.

## Cause

Vert.x ignores the limit in the options of a single connection, so TCP backed off.

## Fix

The limit is in the client's options. In the tester's script the wait is now 1.3 s.

## Test

`UnansweredCallsTest` dials a listener whose queue is full.

## Cost

None is known. It was not timed.
