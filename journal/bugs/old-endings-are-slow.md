# A patient's history stops after 10,000 revokes

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A grant's ending was followed by 10,000 more revokes of its patient. The history did not name it, and said so in `omitted_through`.

## Cause
A grant's row does not say which revoke ended each epoch, so `EndingSearch` undoes the revokes one by one, newest first, up to a limit.

## Why it is a limit
No fix was built. Raising the limit only moves it, and lets one question hold more of a node's memory and time. The cure is to keep each ending's id in
the grant's row, which is a new format of the ledger and does not help for older endings. The answer is never wrong, since it says what it left out.

## Test
`EdgesTest.aHistoryThatStopsShortOfAnEndingSaysSo` asserts what `docs/api.md` states.

## Narrowed in 0.6.1
The limit bounds what the search keeps, and a revoke that names the patient and ended nothing need not be kept. Those
between two other revokes are now one step with a count, for each set of grants that they cover. So a connector that
repeats a withdrawal every night hides no ending. `EdgesTest.revokesThatEndedNothingOfAPatientsHideNoEnding` has 20,000 of them.

The limit still holds for 10,000 revokes that ended a grant or named a whole app, and the older test now uses the latter.
More than that would need a history in pages, which was not built. The change was not timed.
