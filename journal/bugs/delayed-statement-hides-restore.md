# Open: a delayed statement can hide a store's restore

## Who found it
Two reviewers, both models, by reading. Nobody has shown it on the real system.

## How it can happen
The log keeps one mark for a store, and a purger asks its database whether that has been restored since the mark.

At first only the statement that went furthest set it. A clean statement through an earlier position then kept no mark, so a restore to before its sweep left
"erased" standing. Now a clean statement sets the mark too, and `aCleanStatementKeepsItsMarkEvenIfAnotherHasGoneFurther` tests that.

That fix opened a narrower case. A clean statement that is delayed past a later one with exceptions puts its older mark in that one's place. A restore to between the
two marks is then not noticed, and the later statement stands. It needs two purgers of one store.

## The fix to try
Keep a mark with each of the two statements, and give both to the purger. The log cannot order marks, since they are opaque to it.
