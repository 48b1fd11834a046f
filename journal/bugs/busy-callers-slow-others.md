# Busy callers slow the others down

Open. With five tokens at their limits, a sixth is never refused, but waits [many times as long](../callers-shares.md) as it does alone. `BusyCallersIT` prints the times, and has no limit on them.

Connections are [shared out](../callers-shares.md#connections).
