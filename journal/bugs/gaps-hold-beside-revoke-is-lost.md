# A recovery lost a hold whose grant was also revoked

## Who found it

A model tester.

## How it showed

In the gap a grant was held and revoked, in either order. The hold stayed open and refused new grants. After `recover
apply` with a current table there was no hold, and the grant got a new ticket.

## Cause

A revoke cleared the cell's turns, and a hold left an ended grant's cell alone. So no table showed the hold.

## Fix

From entries of version 7 on, a cell is held while an open hold covers it, whether or not its grant is live. The feed
only carries that change beside a revoke. As the revoke's own change, it would have let a receipt say that a lift had
freed revoked work.

## Test

`RecoveryTest.aCellShowsAnOpenHoldWhetherItsGrantEndsBeforeOrAfter` failed without the fix.
`HoldsTest.aPackedFeedEndsWithTheRevokeOfAHeldGrant` now expects the raised count with the hold.

## Cost

An ended grant whose hold was lifted keeps its number until its next revoke. Not timed.
