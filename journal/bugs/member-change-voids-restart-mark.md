# Fixed: a change of members voids a stopped node's restart mark

## Who found it

An independent tester, a model, on the running programs.

## How it showed

Of five nodes, n5 was dead and n4 stopped. n5 was removed, n3 died, and n4 was started. Three of four members ran with
current disks, and waited for `node trust`. Nothing was lost.

## Cause

Nodes forgot each other's lineages when the members changed, and confirmed only a mark of the same members. Under other
members, a node could have passed its gate without the confirmer hearing of it.

## Fix

A node keeps each lineage, with every set of members that it has had since it last saw it. The starting node and its
confirmers must be a majority of all those sets. Any change that committed was acknowledged by one of them, so a stand-in
that passed under any members asked one of them. The first and the last set are not enough (`NO_PASSED` in `mark.pml`).
A node that is still catching up keeps nothing, since it may skip a change that an earlier run of it acknowledged.

The kept lineages travel in a field of their own, since a node of 0.3.0 would take them for ones under the present
members. A mark that holds any is of version 2, since 0.3.0 would carry them along without spending them.

| search of `mark.pml`, with no violation | states | in CI |
| --- | --- | --- |
| One of three is replaced, all faults, 2 starts | 23.7 million, complete | yes |
| One of five is removed, moves between machines | 3.1 million, complete | yes |
| One of three is replaced and put back, moves, 2 starts | 1.9 million, complete | yes |
| The same, 3 starts | 5.4 million, complete | no |
| The same, all faults, 2 starts, with bit-state hashing | stopped at 135 million | no |
| One of four is removed, two nodes move | stopped at 33 million | no |
| One of three is replaced, two nodes move, 4 starts, with bit-state hashing | stopped at 137 million | no |

A node that was added meanwhile never saw the stopped one. It takes the lineage [from a quorum](../lineage-by-hearsay.md).

## Test

`RestartMarkTest.aNodeThatMissedAChangeOfMembersCanUseItsMark` was an expected failure before the fix.
`MarkAcrossChangesTest` has the cases that must wait. `aNodeThatWasAddedMeanwhileCanConfirmAMark` was an expected failure.

## Cost

The model's search with a change of members grew from 7 to 24 million states.
