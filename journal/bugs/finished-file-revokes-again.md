# A bulk revoke that was run again ended newer consents

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A file was revoked, a patient in it consented anew, and the file was run again, by mistake or because its progress file was lost. The new grant was
ended, with status 0.

## Cause
Each run had a random id in its batches' keys, and only the progress file kept it.

## Fix
The keys now follow from the rows, the case and the cluster, unless `--again` is given. A repeat gets the first receipts, and names each row that is
live again with status 4. See [the design](../bulk-files.md). A token of another name has other keys, and the log forgets a key after 20 million later
ones. Those two cases were [fixed later](forgotten-file-revokes-again.md).

## Test
`BulkResultsIT.aFileWhoseProgressIsGoneEndsNoLaterConsent`. Two tests in `BulkIT` and one in `ProgressFileTest` required the old behaviour. They now
require status 4, and the same revokes with `--again`.

## Cost
A script that means the same rows as a new revoke must give `--again`. Until it does, it gets status 4 and the newer grants stay live.
