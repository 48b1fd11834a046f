# An insert was refused for another table's trigger, in part

## Who found it
An independent tester, a model, who tried [the fix for inserts](insert-trigger-calls-another-server.md).

## How it showed
A table `ward` had an insert trigger that called `dblink`. An insert elsewhere failed if a column or a constant had that
word.

## Cause
The search followed the triggers of every table whose name is a word of the statement.

## Fix
For an insert that starts with its table's plain name and has no other word for a write, it follows only that table's.
Any other statement is still refused for such a word, since to miss a table that it writes would be a leak.

## Test
`EscapesIT.anInsertIsNotRefusedForTheTriggerOfATableThatItOnlyMentions`. Only the tester's script was run without the
fix. `EscapesIT.norIsOneThatStartsWithAQuery` is the expected failure of the rest.
