# An insert was refused for another table's trigger

## Who found it
An independent tester, a model, who tried [the fix for inserts](insert-trigger-calls-another-server.md).

## How it showed
A table `ward` had an insert trigger that called `dblink`. An insert elsewhere failed if a column or a constant had that
word.

## Cause
The search followed the triggers of every table whose name is a word of the statement.

## Fix
If each word for a write is plainly followed by its table's name, the search follows only those tables, in a statement
and in each function. Otherwise it follows every word, since to miss a table would be a leak, and the manual says so.
The first fix did this only for a simple insert. Locks would show the tables exactly, but not before the statement
starts, and not for a function that has yet to run.

A test of the spellings found an older leak. SQL that was computed could write a table whose definer trigger made the
call. Such SQL now counts as firing those triggers on every table that its role may write.

## Test
`EscapesIT.norIsAnyOtherWriteThatNamesItsTable` and `noSpellingHidesTheTableOfAWrite` failed before.
