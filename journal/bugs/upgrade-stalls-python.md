# TB10: the upgrade deadlocks with readers

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
Running the new `protect.sql` made Python readers of 0.3.0 fail as deadlocked.

## Cause
It replaced a view that they read while they hold a table, and then waited for that table.

## Fix
The view has not changed, and is made only if it is missing.

## Test
`OwnersIT.theScriptHoldsUpNoReaderThatItWaitsFor`. It failed on the first version of the script, and passes now.
The finder's script was not run again.
