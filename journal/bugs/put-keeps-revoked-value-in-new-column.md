# T3: put keeps a revoked value in a new column

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a migration added a column, `put` over a revoked row left its value there under a live ticket.

## Cause
`put` replaced a row in place with no check.

## Fix
The unchecked upsert fails unless the old row has the same tickets, and `put` then takes the checked path.

## Test
`RowTicketsIT.aPutKeepsNoRevokedValueInAColumnThatWasAddedLater`. It failed on 0.3.0, and passes now. The finder's
script now holds.

## Cost
A `put` that changes a row's tickets runs twice.
