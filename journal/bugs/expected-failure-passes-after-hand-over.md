# An expected failure passes now and then, after a hand-over of the lead

## Who found it

The CI, on another machine, with a commit that had passed here.

## How it showed

`aRemovalAndALossDuringARebootDoNotStopTheLog` in `RestartMarkTest` reported that its known bug did not show. That one
test failed the run.

## Cause

The test was wrong, and the product was right. It stopped a third node, and started the rebooted one as soon as no
replica led. If the stopped node led, it first handed over the lead. Its successor could not commit its first entry, so
its replica never heard of its office. It was still Raft's leader for a moment, and could vouch for the rebooted node.

A copy of the scenario resumed in 1 of 13 runs in which the stopped node led, and in none of 11 others, at a load of
about 90. That run had all four holders, and started its node 120 ms after the stop. The vouching itself is inferred
from those facts and the rule in `RecoveryQuorum.fromLeader`.

## Fix

The test now waits until no node has known a leader for a second. It also takes the nodes that it removes and stops from
the mark's own holders, and so does its neighbour with three nodes. Their assertions are unchanged. The test of an old
image no longer takes a stalled disk's warning for a shut gate.

About 50 other expected failures were read for races of that kind. None was found.

## Wrong turns

The first guess was that a starved stop had left one node out of the mark's holders, which would also hide the bug. None
of the 39 runs that printed its holders did that. A change of the product to count holders differently was therefore not
made.

## Test

The case then failed as expected in 40 of 40 runs, and the class passed 12 of 12, at loads of 30 to 80.

## Cost

The test takes a second longer.
