# A running purger stops once a migration has swapped its table

## Who found it
An independent tester, a model.

## How it showed
After the documented rebuild of a table, each sweep deleted nothing, in silence if the old table was kept.

## Cause
The purge scanned by name, and deleted by the id that it had read at its start. `put` had the same mistake: it kept to
its unchecked mode after a migration had added a foreign key, and so could find a revoked parent.

## Fix
Each sweep reads the table's id and key again. The server refuses the unchecked mode on a table with a foreign key, and
`put` then takes the checked one.

## Test
`PurgeIT.aPurgeThatWasMadeBeforeATableWasSwappedInPurgesThatOne` and
`EscapesIT.aPutFindsNoRevokedParentByAKeyThatIsNewerThanItsTable`.

## Cost
One more query for each sweep, and one look at the catalog for each `put`.
