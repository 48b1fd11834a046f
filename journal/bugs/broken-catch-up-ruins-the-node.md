# A connection that broke during a catch-up ruined the node

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

One follower of three was away, and its connection broke as it caught up. It then stopped at every start.

## Cause

The leader's first try emptied the entries, and its second sent them.

## Fix

See [the emptied entries](second-returning-node-gets-empty-entries.md). The tester's script now passes.

## Test

That page names the tests.

## Cost

It is that of the same fix.
