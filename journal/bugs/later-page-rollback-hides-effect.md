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
check on, so the two work together. A sum of each page's contents was ruled out, since the agent cannot read a busy
page at one moment.

At first a guard with over 16,288 tickets open needed those entries, and stopped counting. The slot now has 96 more, in
revision 1 of its format. They fit in its last page, and the guard's count starts at 1,152 so that the file's length
covers them. An agent says in the slot that it reads them, and only under an agent of 0.3.0 does a full guard still stop
counting. A copy that is exactly a multiple of 65,536 effects old passes, as the first page has no room for more bits.

## Test
`GuardCoreTest.laterPageOfTheSlotThatGoesBackHidesNoEffect` was an expected failure, first with 128 other tickets open
and then with 16,288. `busyGuardsPagesAreNeverTakenForDamaged` checks the other side, and
`fullGuardUsesNoEntryThatAnAgentOfRevision0CannotRead` the upgrade.

## Cost
Each poll of a guard with over 128 tickets open reads five words for each page in use. That was not measured.
