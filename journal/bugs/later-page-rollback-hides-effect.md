# A later page of a slot that went back hid an effect

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
With over 128 tickets open, the slot's second page was put back from a copy. The agent saw neither the effect nor any
damage, and would have completed the receipt early.

## Cause
Only the first page had a count.

## Fix
Each later page counts its effects in an entry that stays free, and the first page keeps 16 bits of each count
(`PageCounts`). An agent of 0.3.0 reads such an entry as free, and a guard of 0.3.0 does not set the word that turns the
check on, so the format is the same. A sum of each page's contents was ruled out, since the agent cannot read a busy
page at one moment.

It is still open for a guard that has had over 16,288 tickets open, which needs those entries. To close that needs a
larger slot, which an agent of 0.3.0 could not read, or a lower limit than programs rely on. A copy that is exactly a
multiple of 65,536 effects old also passes.

## Test
`GuardCoreTest.laterPageOfTheSlotThatGoesBackHidesNoEffect` was an expected failure, and `norInAGuardThatIsNearlyFull`
still is. `busyGuardsPagesAreNeverTakenForDamaged` checks the other side.

## Cost
Each poll of a guard with over 128 tickets open reads five words for each page in use. That was not measured.
