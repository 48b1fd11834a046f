# Partly open: a new consent meets a held withdrawal

## How it shows

A withdrawal that is loaded without `--whole` is [a hold for a day](../doubts-become-holds.md). If the patient consents again
meanwhile, the portal looks up epoch 0 and asks for it. That request turns the hold into a revoke, and so gets 409.

## Cause

A request that was delayed from before the withdrawal also names epoch 0, and must be refused. The two can be the same byte
for byte, and arrive at the same state. So no rule for grant requests alone can be right: the lookup must give, or change,
something.

## Designs

These were weighed on paper, and none was built.

| Design | Obstacle |
| --- | --- |
| The request makes the revoke, and is then granted in the next epoch | The delayed request undoes the withdrawal. |
| A lookup reports the next epoch while the hold is open | The epoch falls at a lift. A request that names it then passes after a later revoke. |
| A lookup makes the revoke | Any reader between two files of one export would end a grant whose replacement is in the second, and its data would be purged. |
| The request names the hold that its lookup showed | It is sound if the log revokes and grants in one entry. But portals that send only the epoch, as the manual tells them to, still get 409. |
| A lookup gives a number that stands for the hold and the epoch together, and the request echoes it | Portals need no change, and the log neither. But epochs no longer rise or count revokes, and a retry of the request that succeeded gets 409. |
| Placing the hold raises the epoch and keeps the ticket, and turning it into a revoke raises only the cell | No epoch falls, and portals need no change. But an epoch no longer counts revokes, as the API defines it, and one ticket spans two epochs. The record of the epochs in which a grant was live rests on both. A caller that kept its live grant's epoch gets 409 after a lift. |

Only the last fixes the whole kind. It changes what a released number means, so it needs `withdrawal.pml` and the simulator's
rule for epochs changed first.

## Test

`WithdrawnAccessIT.aPortalsConsentSoonAfterAWithdrawalIsGrantedAtItsFirstTry` is the expected failure. `HoldCallsTest` checks
that the delayed request is refused.

## A second look

### What failed, and what is left
A node can now tell that a request was sent after a hold. That does not help. The patient may have agreed before the
withdrawal, and the portal sent the request after it, which is just what the epoch must refuse. So no fix is possible
for a portal that sends only the epoch, as long as an epoch counts revokes. Nothing was built.

## A third look
Having the hold raise the epoch was proposed again, and was not built. It breaks the promise that an epoch counts the
revokes that covered a grant, and after a lift one ticket would serve two epochs. While those promises stand, a lookup
under the hold must give the epoch from before it, so the new request and the delayed one stay the same.

## The fix in 0.6.0

A request can now name the hold that its lookup showed, as `after`. The hold becomes its revoke, and the request expects
the epoch after that one revoke. `HeldWithdrawals` has the rule, and `after.pml` is the model.

I had expected this to need one entry for the revoke and the grant, and so a new version of the entries. It needs neither.
How a hold was closed never changes, so every copy of the request expects the same epoch, and any other revoke between the
two steps makes it fail. The node that takes the request does both, and the ledger is unchanged.

The existing `closes` could not carry this. The Java client takes it from a refusal and asks again, so it shows only that
the call is still open, and not that the consent is the newer. The model's `HOLD_FROM_THE_ANSWER` undoes a withdrawal in
that way. Counting a lift as a revoke fails too.

`HoldCallsTest` has eleven things that can come between the lookup and the request, each alone and in a batch. Such a
request costs one more read and one more entry. Nothing was timed.

A portal that sends only the epoch still gets 409, by the argument above, so the expected failure stays. If a caller names
an operator's hold as `after`, it gets 400 while that is open. Once that hold has become a revoke the node cannot tell it
from a withdrawal's, which is why the manual and `Grant.asOf` take only a hold of that case.
