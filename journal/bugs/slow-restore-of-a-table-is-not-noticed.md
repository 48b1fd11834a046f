# Fixed: the restore of a dump was not noticed if a sweep fell within it

## Who found it
A tester, a model, with the real programs and the manual's `pg_dump`.

## How it showed
The report said `erased` for good, with 100 revoked rows back in the table.

## Cause
A mark took a restore to be one table dropped and another made. Without `-1`, a dump drops its table first, and protects it again only after its rows and indexes. A sweep in between saw a drop alone and made a new mark,
and the next saw a table made alone.

## Fix
A protected table that the mark lacks now counts as a restore if it has any rows, and so does an older table that has been protected since. Either may hold rows that no statement covered.

## Cost, and what is left
A migration that adds a table resets the store if that table has rows by the next sweep. Old cases then get a later date of erasure. While the restore runs, its table is unprotected, and no statement speaks for it.

## Test
`DatabaseErasureIT.soIsATableThatArrivesWithRowsAfterAMarkThatLackedIt`.
