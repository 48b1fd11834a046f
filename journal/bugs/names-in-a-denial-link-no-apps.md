# Two names that only a denial gave were not linked

## Who found it
A model tester.

## How it showed
A second denial under one name left a grant under the other live.

## Cause
Pairs were taken only from permits.

## Fix
A denial's pairs are noted too.

## Test
`IncompleteKnowledgeIT.namesThatOnlyADenialGivesAreLinkedToo`. I made no run of it without the fix.

## Cost
Not measured.
