# A node that stopped just after a start could not restart beside a loss

## Who found it

The outside CI. One failure there refused a whole session of fixes.

## How it showed

`RestartMarkTest.aNodeThatMissedAChangeOfMembersCanUseItsMark` waited 30 s for a leader, on a machine that was mostly
idle. No log of that run was at hand, so the cause below is the one that reproduces its symptom.

## Cause

A node takes a peer's lineage only from the answers to its own probes, and a follower of five probes each peer every 100
ms. It also forgets all lineages when it passes its gate without a mark. So every node could look sound while one still
lacked a peer's lineage. If that peer stopped then, the node could never confirm its mark. Hearsay did not help, since
it is refused for a peer that has asked in this run.

The first guess was [the election of a newcomer](majority-cannot-elect-a-newer-member.md), but this test adds no node.
Plain looping found nothing: 347 runs of the test's body all passed. Reading the code gave the suspect, and the loop
then printed the marks. In 11 of 218 clusters that looked settled, some node lacked a lineage. Only 2 of the 20 pairs
matter to the test. When the loop stopped whichever node was lacked, 8 of 13 runs hung at the same line, with "too few
nodes can confirm".

## Fix

An orderly stop now asks the others for their proofs, and waits until each that answers would confirm its mark
(`Farewell`). It also probes them once more, so that a pause of its own does not leave sound nodes out of its holders.
With that, 15 of 15 such runs passed.

A stop costs one more round trip, 250 ms beside a peer that has just fallen silent, and 2 s beside one that cannot dial
it. A node that is killed within those 100 ms still needs a leader, or every member.

## Test

`RestartMarkTest.aNodeThatIsStoppedJustAfterItsStartCanUseItsMark` holds the moment open, and fails without the fix. The
test that failed in CI is unchanged.

The fix showed a second race. The expected failure for an old image made that image by an orderly stop, within 250 ms of
cutting a peer off. Any pause there would have hidden its bug and failed the run, and the new wait did so. It and the
hypervisor's test now take the image of a running node.

After the fix, all 26 classes of `server/raft` passed twice, on a machine at a load of about 60 to 80. `RestartMarkTest`
and `DamageTest` passed four times, and `MembershipTest` and `WholeEntriesTest` three times in their final form. All of
`server/log` and the `*Test` classes of `server/api` passed once, and `RoundsTest` and `HoldCallsTest` at least four
times. A pass of `server/raft` takes eight minutes, so there was time for no more. Such counts cannot rule out a fault
as rare as this one.
