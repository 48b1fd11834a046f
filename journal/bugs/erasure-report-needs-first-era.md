# Open: a report of erasure needs the first era

## Who found it

A tester, a model, as a lead from reading 0.6.0. A second reading agreed, and it has not been run.

## How it would show

Once the archive has lost the first era's file for good, `erasure show` without a case fails. It signs nothing false.

## Cause

The report looks for the very first revoke, to leave out the stores that were retired before it. Its search for the last
revoke also halves the whole history, and so can land in any old era.

## What was weighed

Nothing was built. Taking the lost era's start for its first revoke would sign a `due` that is too early, and could call a
store overdue that is not. The better way is to search backwards from the end in doubling steps, and to look for the first
revoke only if a store is retired or has stated nothing. It would still fail in those two cases.

## Test

None. It needs a cluster whose first era is only in the archive.
