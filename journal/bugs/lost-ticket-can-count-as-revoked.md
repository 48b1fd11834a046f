# Partly fixed: a ticket from a recovery's gap can count as revoked

## How it showed

Bob is granted in the gap, under a [reused number](../reusing-numbers.md). The recovered log gives that number to Carl, and
Carl's revoke lets purgers delete Bob's rows, which were being kept to be imported again. The ticket never works, so nothing
leaks.

## Cause

An old ticket is revoked if its cells add up to more than its stamp. So any rise of a recovered cell beyond the one that
ends the recovered grant may overtake a ticket from the gap.

## Fix

A recovery pins every number that it finds. [The note on recovery](../recovery.md) has the design and its rivals.

A black-box test then found another way in. The gap revoked an app, and granted one of its patients again. Applying a host's
table revokes the app and then its grants, which counted one revoke twice. Now a grant that has ended with its app has its
cell freed, and keeps its count. The random gaps had missed this, since their judge excuses any ticket whose app is revoked
after the recovery.

## What is left

An app's own cell is not pinned. If a gap's revoke of an app is repeated twice, the tickets that the gap issued after it are
overtaken. That happens if its receipt is applied after a table, or after a revoke by hand. A likely fix is to count such a
revoke in the app's row while the app has no live grants, and only feed its cell. The judge's excuse could then be narrowed.

## Test

`LostTicketsTest` runs the real ledger and a real table, and its case with two replays is the expected failure. `pinned.pml`
checks the rule, and the simulator catches two planted bugs that break it.
