# Fixed: a node said that it had dropped an era which it still had

## Who found it
A model, by reading, while it looked for the reason why a tester's script [gave two different answers](../every-known-bug.md).

## Cause
The history's writer puts a drop off while a snapshot is being saved. The archive's round did not look, and logged "is now in the archive alone". The drop came 30 s later, and nothing was lost.

## Fix
The round logs the line only if the era is then marked as archived.

## Test
No test forces a drop to meet a save. `ArchiveIT` waits for that line on each node.
