# A history of wide positions was slow to read

## Who found it
A developer, which was a model, while writing `EveryRequestIT`. After many hundreds of holds and lifts of a patient with 10,000 apps, none of 64 reports of erasure without a case was answered within 30 s.

## Cause
The apps' names were in the same record as the revokes, at 1.3 MB for each, though only the stream decodes them. Every search that passed such a record read and decompressed all of it.

## Fix
A chunk whose apps take it past 16 KiB is stored without them, and once more with them under a key of another kind, which only the stream reads. Entries of version 9 do that, so all nodes still write the same records.

Numbers in place of the names would shrink the stream's reads too, but the history would then need the ledger's table of apps, in every archived era.

## Test
`WideChunksTest` counts the bytes of the records that a search reads, and checks that the stream has every app in both formats.

## Cost
The stream still reads every name, and reads two records for such a chunk. What 0.6.0 has written stays as it is.
