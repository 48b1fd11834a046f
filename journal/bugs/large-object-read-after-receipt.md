# T14: a large object outlives its row

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A `Blob` was read after the receipt, and after the purge.

## Cause
A large object has no tickets.

## Fix
A commit under tickets that wrote one fails, and a protected table with an `oid` column is refused.

## Test
`CopiesIT.aLargeObjectIsRefusedUnderATicket`. It failed on 0.3.0, and passes now. The finder's script now holds.
