# A report of erasure needed the first era

## Who found it

A tester, a model, as a lead from reading 0.6.0.

## How it showed

Once the archive had lost the first era's file for good, `erasure show` failed, although every store had erased.

## Cause

The report looked for the very first revoke, to leave out the stores that were retired before it. Its search for the last
revoke also halved the whole history, and so could land in any old era.

## Fix

The last revoke is looked for era by era, from the newest. A first revoke that may be in an unreadable era is known only
to lie between two bounds: the very next position at the start of time, and the first revoke that can be read. The
ledger is asked for both reports. If they agree, nothing in that era could change the answer.

The first plan was to look for the first revoke only if a store is retired or has stated nothing. Any old cluster has a
retired store, so it would nearly always have failed. It would also have repeated the ledger's rules in the API.

A second fault was found by reading. The API learned how far the stores had stated from a report of the last revoke
alone, which leaves out a store that was retired before it. Such a store's `due` could then be too late. That first
report now covers all revokes.

## Test

`ErasureIT.aReportNeedsALostEraOnlyIfItsAnswerRestsOnThat` archives an era and deletes its files.

## Cost, and what is left

A report beside an unreadable era takes two more reads. It still fails, and names the file, if a store's time runs from a
revoke in that era.
