# One reader of the stream killed the log

## How it showed
A tester, which was a model, gave one patient grants to 10,000 apps with names of 128 bytes, and held and freed her 500 times. One `fenceline watch` of an unrelated app then made two of three nodes
of 1 GiB exit with `OutOfMemoryError`, as the command moved from node to node.

## Cause
Each hold, lift or revoke of a whole patient records all her apps, which is 1.3 MB here. A block of the stream decoded 1,024 positions at once, and the pager kept 36 blocks. Both limits were counts.
The same names were decoded for every search and receipt, and stayed in a cache of 64 chunks, which nobody had noticed.

## Fix
An entry knows its bytes. One read of the history ends with the chunk that takes it past 1 MiB, and so does a block. A pager keeps 36 MiB, and one reader's turn decodes about 32 MiB at most.
Only the stream decodes the names now, and a name that a chunk repeats is kept once.

## Test
`EveryRequestIT.readersOfTheStreamGetEveryChangeOfTheirAppAndStopNobodyElse`, which was not run on the old code. The tester's script showed the bug in two runs of two, and held once with the fix.

## Cost
Not timed. Usual blocks are as before. A reader needs more pages to pass wide positions, and [they are still slow to read](wide-history-reads-slowly.md).
