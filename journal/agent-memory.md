# An agent's memory, and the drill's

## The problem
Sixty hosts exhausted a machine of 128 GB. Left alone, ZGC commits 1/64 of the machine's memory at the start, up to its
maximum, so each agent took its whole 512 MB and each of the drill's host processes its whole 1 GB. An agent has 12 MB of live objects.

## Options
Real agents side by side on one cluster, each with 250 guards and a million grants, through 40 to 60 s of 667 revokes a second and then a
bulk revoke of every grant. Memory is the peak resident set in MiB, less 4 for the table and slots. It leaves out heap that ZGC has committed and
never touched. The machine was shared, with a load average of 25 to 55.

| collector and heap | memory | pauses in the storm | CPU against the first row |
| --- | --- | --- | --- |
| ZGC, 512 MB (before) | 283 | | 1 |
| ZGC, aiming for 32 MB | 152 | | 5.0 |
| Shenandoah, aiming for 32 MB | 142 | 0.03 ms | 1.0 |
| **Serial, young generation of 4 to 8 MB** | 118 to 127 | 0.5 to 1.7 ms, every 2 to 4 s | 0.9 |
| the same, with only the quick compiler | 108 to 113 | 0.5 to 1.3 ms, every 1.2 s | 0.95 to 1.05 |

The chosen options gave 123. Only the serial collector meets 128, and some JDKs lack Shenandoah. Its pauses do reach receipts: on 40 hosts, by arithmetic, about one
receipt in sixty meets one, and waits for under a millisecond more. The quick compiler alone would save 10 MB, but a long catch-up is all
compiled loops.

## What did not help
I expected the heap to be most of it. It is 25 MiB. Classes and symbols take 31, compiled code 12, the JDK's archive of classes 14 and its
libraries 27. Mapping that archive without relocating it moved 4 MiB from private to shared pages, and added 2. Raising the threshold that sets off
one full collection at the start cost 2 to 5 MiB, since that collection also clears the start's garbage. It is brought forward instead, to before the agent serves.

Not measured: a whole table of 100 million grants arriving, and hosts with thousands of guards. The heap may grow to 256 MB for those.

## The drill
Its parts now start with 16 MB of heap and aim for 96. Peak proportional set sizes on `small-storm` were 142 MiB for a host's part, 95 for its
agent, 33 for a component, 1,122 for a log node and 557 for the driver. `Footprint` rounds these up, and refuses what will not fit. That
puts `box-hosts`, with 200 hosts, at 80 GiB.

Its first run, on 32 cores and 126 GiB, was void. All 200 hosts started at once, the load average passed 670, and the log nodes were not
listening within the driver's minute. 77 GiB were in use by then, and rising. So hosts now start 16 at a time there.

In the second run all 200 hosts came up in about 220 s, and all 400 components held a lease. The machine's memory in use peaked at 88.4 GiB, a tenth above the estimate.
The run was cut off by its time limit during the warm-up, so it has no verdict, and the peak under the workload's traffic is not known. The load average
was above 200 by then: cores, not memory, limit this workload.
