# A batch that was refused had closed holds

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A batch of grants got 403 or 400 for its second item. Its first item's `closes` or `after` had acted, so a held ticket
worked again, or a withdrawn grant was revoked.

## Cause

Closing a hold takes an entry of its own, which came before the whole batch was checked.

## Fix

Before it closes anything, the API has the log try the whole batch. That trial is a lookup which passes through the
grant's own checks: form, confinement, the ledger's limits, the quota of apps and the disks' reserve. See [the note on
authorising writes](../authorising-writes.md).

## Test

`WritesTest.aBatchOfGrantsThatIsRefusedClosesNoHold`.

## Cost, and what is left

A request that closes a hold takes one more read. Not timed. Another caller can still use up a limit between the trial
and the grant. A batch whose `after` has acted can also be refused for another item's hold that no lift can close.
