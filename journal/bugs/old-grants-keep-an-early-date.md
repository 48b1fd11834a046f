# Narrowed: a grant that an earlier release dated early could be revoked by an older denial

## Who found it

The developer, while fixing [the cause](slow-host-clock-revokes-newer-grant.md).

## How it showed

It was not shown on running programs. A denial from within the host's error before such a grant would still revoke it.

## Cause

The row has only the date, and nothing of how wide its request's interval was.

## Fix

The first judgement was that doubting every older date would turn each denial of an older grant into a hold, for years.
That was wrong, because the doubt has an end: every such grant was made before the upgrade. The ledger notes the date of
its first request of version 9, and lists it as `granted_before` for the grants that are dated earlier. The loader revokes
only by that bound. It still goes by the grant's own date where the outcome is a hold or a note.

## Test

`EndingsTest.aGrantThatTheLastReleaseDatedGetsTheUpgradeForABound` has the ledger's part, and `OldDatesIT` the loader's.
Both fail without the fix. In one run on three nodes that were upgraded from 0.6.0, a denial from before the upgrade held its
grant, and one from after it revoked its own.

## Cost, and what is left

A denial that is dated before the upgrade, and is first loaded after it, only holds a grant that was made by other means.
`--overrule` revokes it. Load what is pending before you upgrade. A connector of 0.6.0 does not read the bound.

## What a review found

A reviewer, a model, found two faults in that fix by reading, and a third came up beside them.

- If the first request was dated far ahead in a doubt, so was the bound, and every new grant until then was in doubt too.
  The bound is now the lowest date of any request since the upgrade.
- A log that takes no holds would have left such a grant live, where 0.6.0 revoked it. It now lists no bound.
- A HAPI server refuses a new Consent that it cannot order, so the denial would not have been stored. It goes by the
  grant's own date, as does an opt-out's exception.

The last two keep the old loss in those cases, which is better than a leak, so the bug stays listed for them.
`EndingsTest` has the first two, and the third has no test.
