# Open: a killed agent saves no table

## How it shows

A log loses its majority, and a revoke from the gap is left only in hosts' tables. If each of those hosts reboots, or has its
agent killed while no component or fd store keeps the table, `recover apply` never sees the revoke. The grant stays held, and
works again only if the consent system's export wrongly confirms it.

## Cause

A table is anonymous memory, so that no file can roll it back. An agent writes it out only when it follows a recovery, or is
stopped in order during an outage. The file goes to the host directory, which is normally on a tmpfs.

## Designs

These were weighed on paper, and none was built.

| Design | Obstacle |
| --- | --- |
| Save the table once the lease has run out with no node in touch | It misses a kill in the first seconds, and every reboot. In each outage, every host would go through all of its cells and keep the result in memory. That must be off the agent's loop, or it delays the host's return. |
| The watchdog keeps the table's descriptor | It misses a reboot, and a container's end, which kills both. |
| Save the table every few minutes | A survivor's gap is the last few seconds, which no such copy has. |
| Append each feed to a file on a disk, which only `recover apply` reads | It covers the whole kind, but for what a power cut leaves unsynced. Agents have no disk today, so the unit and the manifests need one. A stalled or full disk must not delay a report. The file must reach back to the oldest backup, so it needs folding into a saved table. |

The last is the one to build, and feeders are the cheapest place for it, since they are few and see every revoke. Such a file
can only take access away, so an old copy of it lets nothing out.

## Test

`SavedTableIT.soDoesOneThatIsKilled` is the expected failure. The test beside it shows that an orderly stop saves the revoke.
