# A leader whose threads for reads had stopped kept every lookup waiting

## Who found it

It was among the known issues of 0.5.0.

## How it showed

In a test with no such thread running, each lookup waited 300 ms for its rows.

## Cause

The leader times its core and its rounds with the majority, but not these threads.

## Fix

After one lookup has waited in vain, lookups of one target read on the core for 10 s. They are then prompt if only the
threads are at fault. If the disk is, the core is slow, which does cost the lead. Batches still wait.

Counting the wait against the leader was the other way. It was not built, as a large batch on a cold disk would then
have moved the lead from node to node.

## Test

`SlowReadersTest` failed without the fix. No real node was run with such threads.
