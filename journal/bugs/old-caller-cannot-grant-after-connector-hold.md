# An old caller cannot close a connector's hold on upgraded nodes

## Who found it

A tester, a model, who read [the fix of late grants](late-grant-closes-newer-hold.md).

## How it showed

After the nodes' upgrade, the command of 0.5.0 got 409 for a new consent that met a connector's hold, or a ticket that
stayed held.

## Cause

A request now closes only a hold that it names, and old callers name none.

## State

The code is unchanged, so the tester's script still fails. An old caller's new request and its late copy are the same
bytes, so serving one would bring the loss back. The changelog instead says to upgrade the callers that grant before the
nodes. In that order, the new command closed all three of the script's holds on nodes of 0.5.0. The connectors were not
run so.

One case could still be served safely. If a grant was revoked after its hold, a request that names the new epoch is
newer than the hold. That needs the hold's epoch to be stored.
