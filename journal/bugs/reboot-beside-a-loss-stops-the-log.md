# K2, no fix possible: a reboot or a power cut beside a lost node stops the log

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

n1 reboots in order, and n3 dies meanwhile. n1 and n2 are sound, and wait for n3. After a power cut they do so whatever
the order.

## Cause

A node that cannot prove its disk does not vote.

## Fix

None is possible while a disk may be an old copy. Suppose that n1 may start on the word of either peer. Then it can
start with n3 while n2 is cut off, accept a revoke, and be started from the copy with n2 while n3 is cut off. To n1 and
n2, that is exactly the run above, and the revoke is lost. `HALF_ON_DISK` in `mark.pml` is this counterexample.

Naming one peer as the only one that counts would survive the loss of the other. But the mark in memory would then need
that same peer, and a restart without a reboot, which now survives the loss of either, would gain the same fault. After
a power cut there is no mark at all, and [the argument for `node trust`](trust-can-lose-a-revoke.md) applies. Five nodes
survive one loss during a reboot.

Restarts that overlap after the loss [no longer wait](../bare-majority.md).

## Test

`aNodeThatDiesDuringAnothersRebootDoesNotStopTheLog` in `RestartMarkTest` is an expected failure. The wait after
[a power cut](power-cut-beside-a-dead-node.md) is a limit.

## A removal counts as a loss

One of the `untraced-stops` was this bug. Of five real processes, n1 was stopped and lost its memory, n2 was removed and
stopped, and n3 was killed. n1 then waited with "too few nodes can confirm", and the log resumed once n3 returned. Its
mark on the disk names four holders and needs three, and the removed node is one of them.

Counting only the holders that are still members was considered, and not built. Two pairs of holders could each have a
different removal that is not committed, and each let a copy of the disk pass. A safe rule needs proof of the commit, and
its own model. `aRemovalAndALossDuringARebootDoNotStopTheLog` is a second expected failure.
