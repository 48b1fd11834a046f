# T4: put hands a revoked row to a trigger

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An update trigger copied the revoked value into the new row, or dropped the write.

## Cause
`put` replaced a row in place with no check.

## Fix
The unchecked upsert fails unless the old row has the same tickets, and `put` then takes the checked path. That path had
the same hole where the row cannot be deleted first, and now refuses if a trigger can read the old row.

## Test
`RowTicketsIT.aPutHandsNoRevokedRowToATrigger` and `norWhereTheRowCannotBeDeletedFirst`. It failed on 0.3.0, and passes
now. The finder's script now holds, with the tables that have no tickets declared.
