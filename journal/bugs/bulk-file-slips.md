# C13. Three slips in reading a bulk file

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A file of revokes ignored `End date` without naming it. A grant file let `1.23457e+11`, `#NV` and `Err:502` through. A dry run counted a scope twice
if its words came in two orders.

## Cause
Only unknown columns were named, the pattern knew only one spreadsheet's English, and rows were compared as written.

## Fix
The column is named, the pattern is wider, and rows are compared as the log spells them.

## Test
Each of `BulkResultsIT.namesAnEndThatARevokeDoesNotReadAndRefusesMoreKindsOfDamage` and `aDryRunCountsOneScopeOnceInEitherOrderOfItsWords` failed on
release 0.3.0, and passes now.
