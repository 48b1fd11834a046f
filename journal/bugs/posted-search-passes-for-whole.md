# A filtered search by POST passed for a whole export

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
It revoked at once, and the replacement got a new ticket.

## Cause
Its link shows no parameters.

## Fix
No `_search` counts as whole.

## Test
`IncompleteKnowledgeIT.aSearchByPostIsNoWholeExport`. I made no run of it without the fix.

## Cost
Such an export needs `--whole`.
