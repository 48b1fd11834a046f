# T12: a purge or a cascade copies revoked rows

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An audit trigger stored the revoked rows that the purge or a cascade deleted.

## Cause
Both fired the owner's triggers.

## Fix
The purge turns them off for its transaction. A foreign key's action reports the rows that it reaches, and fails if a
trigger would get a revoked one. See [the design](../declared-tables.md).

## Test
`PurgeIT.noTriggerIsHandedAPurgedRowAndAllWorkAgainAfterwards` and `CopiesIT.aForeignKeyHandsNoRevokedRowToATrigger`. It
failed on 0.3.0, and passes now. The finder's script now holds, with the tables that have no tickets declared.

## Cost
Writers wait for each batch of a purge on a table with delete triggers.
