# K14, no fix possible: receipts' times are false if all clocks are wrong together

## Who found it
A reader of the journal and the manual of release 0.3.0, a model.

## How it showed
It was read, and not run. If one bad time server sets every node and host, `accepted` and `last_stale` are false,
signed, and show no sign of it. The deadline still holds.

## Cause
The cluster has no source of time but its own machines.

## Fix
None is possible inside the cluster. Two runs that differ only by the same offset on every wall clock exchange the same
messages, apart from that offset, so no rule can tell which is right. An outside source, such as Roughtime, would be a
new feature and a new party to trust. An auditor who runs a witness already has one bound, since a cosignature carries
the witness's own time. The wide intervals under clocks that disagree are true, and are left.

## Test `EndDatesTest.clocksThatAreAllAheadEndNoGrantEarly` is an expected failure for the end dates. The manual lists
it under what is not promised.
