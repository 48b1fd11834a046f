# Partly fixed: a killed agent saves no table

## How it shows

A log loses its majority, and a revoke from the gap is left only in hosts' tables. If each of those hosts reboots, or has its
agent killed while no component or fd store keeps the table, `recover apply` never sees the revoke. The grant stays held, and
works again only if the consent system's export wrongly confirms it.

## Cause

A table is anonymous memory, so that no file can roll it back. An agent writes it out only when it follows a recovery, or is
stopped in order during an outage. The file goes to the host directory, which is normally on a tmpfs.

## Designs

These were weighed on paper, and the last was built.

| Design | Obstacle |
| --- | --- |
| Save the table once the lease has run out with no node in touch | It misses a kill in the first seconds, and every reboot. In each outage, every host would go through all of its cells and keep the result in memory. That must be off the agent's loop, or it delays the host's return. |
| The watchdog keeps the table's descriptor | It misses a reboot, and a container's end, which kills both. |
| Save the table every few minutes | A survivor's gap is the last few seconds, which no such copy has. |
| Append each feed to a file on a disk, which only `recover apply` reads | It covers the whole kind, but for what a power cut leaves unsynced. Agents have no disk today, so the unit and the manifests need one. A stalled or full disk must not delay a report. The file must reach back to the oldest backup, so it needs folding into a saved table. |

Such a file can only take access away, so an old copy of it lets nothing out. It is the agent's, as `--evidence-dir`, since a
small fleet has no feeder. One file holds a whole table and the feeds since, so `recover apply` needs no new input. A thread
appends and syncs five times a second, and writes the file anew after any gap, or when it has doubled.

At a billion grants that rewrite took 27 s of one core, in one run of `LargeHostBench`, and no job waited over 25 ms meanwhile.
Reading the old code for this showed that it built the whole file in memory, which at that size cannot fit in the agent's heap.
It is now a stream. An agent that follows a recovery still saves on its own loop, and so returns that much later.

What is left is an agent that is given no disk, and the last 0.2 s, or the length of a rewrite. Closing that needs a sync before
each report, which would put every host's disk into every receipt.

## The default

The host directory was first rejected as a default, since the file is memory there. An agent now keeps it there all the
same unless it is given another directory, so that a kill loses nothing by default. A reboot still empties a tmpfs. The
credential's directory was weighed and rejected, since it may be read-only and a recovery replaces it.

Every agent, also an embedded one, now has that thread and that file. The file grows to twice the packed table and 1
MiB, where the allowance was 64 MiB. Neither the memory nor the time was measured.

## Test

`SavedTableIT.soDoesOneThatIsKilled` fails on the jars of 0.5.0. No test covers a reboot without a disk.

## A disk by default

An agent that is given no directory now keeps a second copy under its user's state directory, if it can write there. The
copy in the host directory stays, since a container's home may end with the container while the shared directory lasts.
`byDefaultTheTableIsKeptOutsideTheDirectoryThatARebootEmpties` and `bothCopiesOfAKilledAgentShowTheRevoke` failed without
this. Such an agent has one more thread, and writes each feed twice. Not timed.

## Why the rest stays open

An agent with no lasting home still needs `--evidence-dir`. Hosts hear of a revoke only after its acceptance, so no design
lets their tables show every accepted one. They could show every one that they have reported, and
`SavedTableIT.aRevokeIsSavedByTheTimeItIsReported` is expected to fail until they do.

## No home, no start

An agent that could not write its state directory used to keep only the copy in memory, and say nothing. It is now
refused at its start, with `--evidence-dir` as the remedy, and that fallback is deleted. A check for tmpfs was written and
taken out: a container's writable home ends with the container on any file system, so the check would have found few of the
homes that do not last. `SavedTableIT.anAgentWithNoHomeDoesNotStartUntilItIsGivenADisk` failed before. The cost is three
looks at a directory, which were made before too.

## What a further look found

A sync before each report would pass that test. It puts every host's disk into every receipt, and a stalled disk would cost its host the lease. It would not close the
bug either, since a revoke that was accepted and has reached no host is in no table. The consent system's export remains the backstop, and until it confirms a grant that grant is held.

A later proposal was to refuse tmpfs and overlayfs as the default place, which `statfs` names. There was no time to try it.
