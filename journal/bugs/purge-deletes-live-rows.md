# T21: the purge deletes live rows

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A cascade deleted a live child, one held parent failed every sweep, and an inheriting table lost a live row with the
same key.

## Cause
The purge was one `DELETE` by key.

## Fix
It locks the revoked rows and deletes them by place. A row that a live one refers to stays, and keeps no other.

## Test
`PurgeIT.aParentOfALiveRowStaysAndKeepsNoOtherRow`, and the test after it. It failed on 0.3.0, and passes now. The
finder's script now holds, with the tables that have no tickets declared.

## Cost
Where a row must stay, its batch is deleted a row at a time.
