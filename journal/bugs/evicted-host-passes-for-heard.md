# Fixed: an evicted host passes for one that was heard

## How it showed

In the simulator's seed 5307, a host had work open under a revoke, and its reports were delayed. The log evicted its table at
11.15 s, and sealed the revoke at 11.49 s. The receipt neither named the work nor had the host under `expired_hosts`, which is
what makes the readable form say that work may have been open. The manual promises that sentence. The deadline held.

## Cause

An eviction turned each member into a departure, and a seal lists those one by one, as it does components whose work is known.
Reading found a second loss in the same place: the work that a host had named in its recall went with its row.

## The wrong guess

[Seed 800280](../missing-data.md#seed-800280) had the same shape, and the judge was given an excuse for it. Both times the
reasoning stopped at "an unheard host cannot name anyone", and missed that the receipt must then say so.

## Fix

A departed row now says whether its table was evicted unheard, and a seal lists such a table as expired. A host that had given
its lease back with nothing open is still listed member by member, and its departures keep its work. The judge's excuse is gone.

## Test

Seed 5307 is in `SimulatorTest`, and `SealsTest` has a case for each half. All three failed before the fix. The planted bug has
the same name.
