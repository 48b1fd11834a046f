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

Only the hypervisor knows, so a node now asks it. The VMClock device has a counter that changes before a restored machine
runs again. The mark in memory carries that counter, and counts as none under another. A running node compares it before
each write of the mark, which precedes every promise, and in each greeting, which precedes every answer on a new
connection. The test writes the device's page to a file, by the layout of Linux 7.0's header. No machine at hand has the
device, so it has never met a real hypervisor. The older generation id only reseeds the kernel and sends an event, which
comes after the process has run on.

### Why nothing closes the rest

Take any protocol for three nodes that accepts a revoke once two have it, and serves while one is dead and another has been
paused. In run A, n2 is cut off, n1 is paused at time t, n3 dies, and then n1 and n2 meet. They must serve. Run B is the
same, but an image of n1 is taken at t, n1 and n3 accept a revoke, n3 dies, and the image is resumed when A's pause ends.
Messages may be lost, so let every message that n1 or n3 sends to n2 or to a host after t be lost in both. Each running
machine then has the same state in A and B, and reads the same clocks. So they serve in B too, without the revoke.

One of the three premises must go, and each way was weighed.

| Way out | Why not |
| --- | --- |
| An input that differs between A and B | Built, as far as hypervisors offer one |
| A third copy, at a host or a node, before a revoke is accepted | That is a larger log, for which the same proof holds with one more machine absent |
| Wait for an operator after any long pause beside a dead node | It turns every such pause into a stop of the whole fleet |
| Tie the mark to its file's inode or change time | It would pass the test, which copies files, and miss every real image |

It is narrowed where a peer saw the node after the image. The mark counts its writes, probes carry that count, and each new
connection tells a node what the other last saw of it. A node that is behind empties its mark and stops. A check in the probes
themselves would race with the first vote, but no connection outlives a step back, so the greeting comes first. The count is
in the mark and not in the process, so that a restart after the resume does not hide it. Stopping reuses the start gate,
which never shuts again within a run.

The rest stays a known issue. Calling it a limit would have needed a new assumption in `docs/safety.md`, which is a weaker promise.

## Test

`RestartMarkTest.aPeerThatSawItLaterKeepsItFromVoting`, which failed with the check taken out.
`theHypervisorsWordKeepsItFromVotingThoughNoPeerSawItLater` is the losing run with a counter that changes.
`aNodeThatIsResumedFromAnOldImageLosesNothing` is an expected failure.

For 0.5.1 a second model read the proof above, and found no way round it. The magic number, the flag and the offsets in
`VmGeneration` agree with those that AWS's cryptographic library pins for the same device. There was still no hypervisor
to try.

## For 0.6.1: a peer's clock, and the hosts

A reviewer, a model, saw that the proof above has both runs read the same clocks, and proposed that a node give up its
mark if it did not run for over 5 s of a peer's time. `image.pml` was written first, and changed the proposal.

| Rule | What the model or the test showed |
| --- | --- |
| The time for which the *process* ran | `-DPROCESS_TIME` fails. Every `SIGSTOP` or restart of over 5 s would cost the mark, and beside a dead node it would need `node trust`, which can itself lose a revoke. |
| The time for which the *machine* ran, by `CLOCK_MONOTONIC` | Built. That clock is part of the image, and leaves out a hibernation too. No fault of a process moves it. |
| The same with no allowance for drift | `-DNO_DRIFT_ALLOWANCE` fails after a split of half a minute. With it, a peer that was cut off for long explains an image that is a fifth as old. |
| Ask the hosts | Built, for a process that starts on an image. It is the only rule that catches a copy of the files on a machine that ran on. |
| Ask them, and do not wait | `-DNO_WAIT` fails, since a gate opens in milliseconds and a host dials in hundreds of them. |

A host hears only of entries that a majority has. So if a quorum of the nodes lacks one, some disk is old, and the node
goes on as if it had no mark. The host's word must be from before the nodes' answers, or a log that is moving on would
look old. A node that knows that its disk was emptied does not count, since it lacks entries while every mark is true. A node waits 2 s for the hosts only beside an absent member, with no leader, and if no peer saw it within 5 s.
All leases are gone by then, so the wait costs none.

One more trap was met on paper. A peer whose clock runs at twice the rate would have stopped both other nodes after a
split of 7 s. A node now times no sighting while the two clocks' rates are impossible.

The tests are `RestartMarkTest.timeThatItsMachineHasMissed...`, `aProcessThatWasLongAwayKeepsItsMark...` and
`aHostsWordKeepsItFromVoting...`, and `LostMinorityIT.aHostThatHasHeardOfALostRevokeKeepsAnOldImageFromVoting` on the real
programs. The first moves a clock by an option, and no hypervisor was at hand. The simulator has no planted bug for these
rules, since it has no start gate.

It costs those 2 s, and a restart of any node whose virtual machine hides a pause of over 5 s. The expected failure
stays: an image that is young or whose clock is moved on, and that either holds the running process or meets no host.

### One clock could still stop two sound nodes

A reviewer, a model, saw that the check of rates is of the last sighting. A clock that turns fast during a split would
still have stopped both other nodes on its return. One peer's word now only makes a node refuse that peer. Any other peer
that goes on answering clears it, and the mark goes only if none has within 5 s. That answer must come half a second after
the charge, since an image can hold one that was on its way. Safety is as in the model, since the node takes no part with
its accuser meanwhile. `RestartMarkTest.onePeersClockStopsNoNodeThatAnotherPeerHasSeenRunning` shows it. A node that is
alone with its accuser cannot tell whose clock is wrong, and still stops.
