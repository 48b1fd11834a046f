# Open: a jump that only a follower saw revokes grants early

## Who found it

A model tester.

## How it showed

Two nodes of three rebooted while all clocks stepped 40 days ahead. The third was paused until one of them led. A grant
with 30 days left was revoked.

## Cause

Only the leader's own watch on the clocks counts, and a new process has seen no step.

## Fix

None was built. A probe already shows how far a member's clock has stepped since its start, so a new leader could doubt
its time if that member's old time is not before the log's last entry. That helps only if it hears that member before it
takes its first ends, which the tester's case rules out. To the two nodes, that case is the same as 40 days off. It
needs ends after any long silence to be held until every member has been heard.

## Test

None. It needs three nodes with clocks of their own.

## Cost

None.
