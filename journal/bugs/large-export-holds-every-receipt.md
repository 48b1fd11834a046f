# Finishing a large export holds every receipt

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
While a file with over 12,000 tickets was finished, an unrelated receipt waited up to 0.5 s.

## Cause
A slot cannot show that many tickets, so the permit stands for every grant.

## Why it is open
No fix was built. A larger slot is a new format, and any size has a file that exceeds it. Holding nothing while the file
is synced would let a storm keep it from ever being finished ([file-exports](../file-exports.md)). The wait is well
within the bound.

## Test
`FileExportIT.finishingALargeFileHoldsNoOtherGrantsReceipt` is an expected failure.
