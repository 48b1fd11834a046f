# An unchanged opt-out became a new denial when its exception ran out

## Who found it
A model tester, on release 0.5.0.

## How it showed
Loading the same export after the date held newer grants, and revoked them with `--overrule`.

## Cause
The reader dropped ended exceptions by the clock, and the stored denial kept them, so the two differed.

## Fix
The stored record is brought to the same moment before anything is compared. A denial is new only if no known one of
that date implies it.

## Test
`IncompleteKnowledgeIT.anOptOutIsNoNewDenialOnceItsExceptionHasRunOut`. I saw the failure on the jar of 0.5.0. The
tester's script now holds.

## What failed, and wrong guesses
Comparing by equality would have made a renewed exception a new denial, so it compares by implication.

## Cost
None is known.
