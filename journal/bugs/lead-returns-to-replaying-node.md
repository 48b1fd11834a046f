# The lead returned to a node that was still replaying

## Who found it

A developer, a model, by reading the code for why a region's return had cost more than its loss.

## How it showed

At 11,000 revokes a second, the leader's region came back from a power cut. Receipts then took up to 6 s for twelve
seconds, and 154 valid jobs were refused. That run's logs are gone, so that this was its cause is an inference.

## Cause

The lead goes back to its site once a node there has been fit for 10 s. A node was unfit for being behind only if another
had applied 5,000 entries more. That stood for a second or two when each revoke had an entry. With groups and the beat it
is about half a minute of the peak, by arithmetic. Raft asks only that a successor has the entries on its disk. So the lead went
to a node with seconds left to apply, which accepts and renews nothing until it is done.

Readiness had a like fault. A node asked the leader for its index once, and was ready on reaching it. At twice the live
rate, a replay of 12 s of entries ends 6 s behind.

## Fix

A follower times how long ago the leader had applied what it has not (`ApplyLag`), and is reluctant to lead beyond a
second. Elections, hand-overs at a stop and the return to the site all go by that word. That time passes only while there
is a leader, so that a long election makes nobody look late.

`CatchUp` asks again after each lap, until one takes 100 ms or is no shorter than the last.

## Cost

The lead returns 10 s after the node has caught up, and no longer 10 s after its gate opens. A node that missed over
100 ms is ready one or more round trips later.

## Test

`FailoverTest.theLeadReturnsToItsSiteOnlyOnceTheNodeThereHasReplayed` failed before the fix: the lead went to a node that had
applied nothing. `CatchUpTest` has the laps.

## What was ruled out

I expected that returning hosts hold receipts while they catch up. A drill with three nodes and 600 revokes a second
lowered the priority of every process that came back, so that the returning region was slow and the others were not.
No receipt took over 0.9 s after the return, and no work was lost. An agent leaves a parent that lags by 300 ms, and the
leader gives no lease to a table that is a second behind. So catch-ups were not rationed any further. The return was not
repeated at the peak with cores to spare.

Two things may still cost time there. A replaying node tells agents that it is in touch, so a new host of its site may
load a table from it and then leave. And its [rehearsal](../ready-successor.md) begins 2,000 revokes after it is ready.

## After the fix

One drill cut the power of the leader's region for 8 s, with three nodes and 1,500 revokes a second on four saturated
cores. Acceptance stalled for 0.54 s, the slowest receipt took 4.8 s, and no work was lost. During the return no receipt
took over 0.8 s. The lead went back 18 s after the node's gate had opened, and receipts then took up to 1.04 s for two
seconds. That node had only the quick compiler, and so had not rehearsed.
