# Busy callers slow the others down

Open. With five tokens at their limits, a sixth is never refused, but waits [many times as long](../callers-shares.md) as it does alone. `BusyCallersIT` prints the times, and has no limit on them.

Connections are not shared out either, which was found by reading `Listener`. A node closes every new one at its limit. A share by token would not help, since a leaked client's probes carry none.
Closing the oldest idle connection of whoever has most would. `LeakedConnectionsIT` counts the connections that were served, so it would then have to count those that stay open.
