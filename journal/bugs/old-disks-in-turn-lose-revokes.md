# Disk faults on one node at a time lost accepted revokes

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

After one catch-up, each node in turn went back to an old or empty disk. About 20 accepted revokes were then in no
node's files.

## Cause

Each node was sent emptied entries. The start gate goes by terms and indexes, so such a node counted as caught up.

## Fix

No node stores such an entry any more, and one that holds some is mended before it takes part. See [the emptied
entries](second-returning-node-gets-empty-entries.md). The tester's script now passes.

## Test

`WholeEntriesTest`.

## Cost

It is that of the same fix.
