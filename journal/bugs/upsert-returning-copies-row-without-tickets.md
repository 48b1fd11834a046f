# T5: an upsert's RETURNING copies a row

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A get-or-create in a `WITH` or a function stored the old row's value without its ticket.

## Cause
The row that an upsert meets was reported as touched, and not as read.

## Fix
It counts as read, unless the statement has no `RETURNING` or its plan is a single write.

## Test
`CopiesIT.theRowThatAnUpsertReturnsCountsAsRead`, and a generated form. It failed on 0.3.0, and passes now. The finder's
script now holds, with the tables that have no tickets declared.

## Cost
An upsert with `RETURNING` that meets a row is also explained.
