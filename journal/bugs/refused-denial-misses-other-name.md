# A refused denial held nothing under its app's other name

## Who found it
A model tester, on release 0.5.0.

## How it showed
A permit gave both names, and a denial by the reference was refused for its `purpose`. The guard went on working.

## Cause
Only readable denials were widened by the known names.

## Fix
Refused ones ask `Decisions.underEachName`. The names now also outlast a restore.

## Test
`IncompleteKnowledgeIT.aRefusedDenialHoldsItsAppUnderBothNames`. I saw the failure on the jar of 0.5.0. The tester's
script now holds.

## Cost
None is known.
