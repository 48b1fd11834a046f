# K35, narrowed, and now a limit: a node that is resumed from an old image votes at once

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

n2 is cut off, and an image of n1's machine is taken. n1 and n3 accept a revoke. n3 dies, n1 is resumed from the image,
and n2 comes back. n1 and n2 elect a leader that lacks the revoke.

## Cause

The image holds the restart mark as well as the disk, and the two agree.

## Fix

None is possible among the nodes. In a second run, n1 is only paused from the moment of the image, so no revoke is
accepted. n1 and n2 then have the same memory, disks and clocks as in the first run, and must do the same. To wait in
both would let one pause beside one dead node stop the log for good. Going by the length of the pause does not help,
since a guest's clocks may leave it out.

Only the hypervisor knows. Linux's driver for the virtual machine's generation id, as of 6.13, only reseeds the kernel's
random numbers, and shows nothing to a process. The newer VMClock device has a counter for this. It needs a kernel and a
hypervisor that have it, and none was at hand to test with.

It is narrowed where a peer saw the node after the image. The mark counts its writes, probes carry that count, and each new
connection tells a node what the other last saw of it. A node that is behind empties its mark and stops. A check in the probes
themselves would race with the first vote, but no connection outlives a step back, so the greeting comes first. The count is
in the mark and not in the process, so that a restart after the resume does not hide it. Stopping reuses the start gate,
which never shuts again within a run.

The rest stays a known issue. Calling it a limit would have needed a new assumption in `docs/safety.md`, which is a weaker promise.

## Test

`RestartMarkTest.aPeerThatSawItLaterKeepsItFromVoting`, which failed with the check taken out.
`aNodeThatIsResumedFromAnOldImageLosesNothing` is an expected failure.
