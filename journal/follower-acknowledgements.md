# Followers that hear each other's acknowledgements

## The problem
Between regions, a follower learns of a commit from the leader, a round trip after it could have known. A prototype in
which followers sent their acknowledgements to each other went from 99 to 73 ms. **It is modelled and timed here, and not built.**

In plain Raft that is safe, since a majority that holds an entry of the acknowledged term has committed it, whoever counts.
But our nodes may come back with old disks. The start gate's argument uses that only a living leader counts
acknowledgements, and that its log has all that it could commit.

## The model
[follower-acknowledgements.patch](follower-acknowledgements.patch) adds one listener to `gate.pml`. It may be any node,
and may count an acknowledgement at any later time, whatever has become of the leader. It counts only acknowledgements of
an entry's own term, and only once it has the entry, which says who the members are. The patch is not applied, since its
largest runs take minutes and several gigabytes, for a design that does not exist.

**Those rules are not enough.** Two more were needed.

1. **A listener forgets a node's acknowledgements when it answers that node's survey,** and must ignore any that come
   later from the earlier run. Without that the model fails with three nodes and one lost disk. I did not read the trail.
   My own case is a leader that sends an entry, loses its disk, and passes its gate while the entry is still on its
   way. The listener then counts the leader and itself, and the other two elect a leader without the entry.
2. **It counts only as a member, and not while the members change.** I had not expected this one. With the first rule
   alone, adding a fourth node failed, presumably because no survey by the old members asks the newcomer.

| run | result | states |
| --- | --- | --- |
| Three nodes, three terms, two restarts | holds | 3.4 million |
| Three nodes, two restarts, with marks | holds | 1.5 million |
| Five nodes, one restart | holds | 3.8 million |
| Five nodes, two lost disks; run before the second rule, which does not bear on it | holds | 52 million |
| Adding a fourth node; removing one | holds | 55 and 71 million |
| Without the first rule, with three nodes and with five | fails | |
| Without the second rule | fails | |

A variant that counted by the members from before the entry was stopped undecided, and is not in the patch.

## What the model does not show
Each leader writes one entry, and a mark is taken to be saved before the acknowledgement leaves. The rest is argument.

- **Reads.** A follower can be ahead of the leader's commit index, but not of its log. So a read must wait for the leader's
  last entry as of the call, and not for its commit index. That adds up to a commit to each read in a storm.
- **Seals.** A host can report a position that the leader has not applied. The sealer already stops at its own position,
  but each use of a report's position needs checking.
- **The fence wait.** A follower would give out a lease before the leader has applied its renewal. The lease still counts
  from its request, and a later revoke is still applied after that renewal. So `lease.pml` should hold, and must be run so.

## What it would gain
[A throw-away build](follower-acknowledgements-timing.patch) has every node tell the others of each sync, and counts those with neither rule. Five
nodes of `server/raft` ran in one process, behind the drill's delays: 25 ms from east to central, 45 from central to west, and 70 from east to west. These
are the medians of 60 lone entries, in ms from the proposal until a node applies it. The machine was crowded, and the quickest entries took 2 to 6 ms less.

| the leader is in | followers count | the leader | east | central | west | a receipt, by arithmetic |
| --- | --- | --- | --- | --- | --- | --- |
| east | no | 30 | 33 | 45 | 68 | 133 |
| east | yes | 29 | 29 | 17 | 40 | 104 |
| central | no | 30 | 43 | 31 | 53 | 105 |
| central | yes | 29 | 17 | 28 | 27 | 78 |

A receipt adds the west's report, of 35 or 22 ms, and the seal's commit. The drill's median is about 7 ms above the first row.

## Why it is not built
- **It would save 28 ms of 140, and so just miss the target of 110.** Nobody who revokes notices that, and no deadline depends on it.
- **Leading from the middle site saves as much, with no code.** Callers there get the 105 ms of the third row. Callers in the east pay 25 ms to reach it, and
  are no worse off than under a leader of their own. Those in the west gain 50 ms. The manual used to advise the site nearest to the callers, and now advises this.
- **It costs more than the messages.** Those are 16 more for each append, beside the 12 that it has now, in a log whose CPU follows its messages. Every read would
  wait for the leader's last entry. And three rules of safety would be new, in the part of the system where a mistake loses accepted revokes.

The target of 110 ms from the east is therefore **missed.** If it is ever wanted, the last row is what both changes give together.
