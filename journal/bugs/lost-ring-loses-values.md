# Open: no backup holds a key ring

## Who found it

A model that read the manual.

## How it showed

It was not run. If every copy of a ring is lost, no restore opens its values.

## Cause

The manual promises that keys never pass through the log, a feeder, an agent or a backup.

## Fix

None is possible under that promise. The promise is also what lets `keyring destroy` erase anything: a key that lay in
each backup would outlive its destruction. Wrapping the rings in another key only moves the question to that key. The
cluster does not even know where the rings are.

## Test

There is none, since no right fix would pass it.

## Cost and what is left

`keyring create` and `keyring add` tell the operator to back the ring up, and each component that uses it has a copy.
