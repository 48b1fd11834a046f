# A busy agent outgrows its 128 MB

## Who found it
A tester, a model, in a soak at 25,000 revokes a second. Two agents grew from 94 MiB to 227 and 142, and were still growing.

## Cause
The serial collector grows the old generation up to the heap's limit of 256 MiB before it collects there. So anything that outlives two young collections stays. Feeds that wait for the copy on disk are the likely source, when the disk
or a rewrite of the whole table is slow. That is not proved: 8,000 single revokes a second, and batches of 60,000 a second, promoted next to nothing in a minute.

## Fix
`HeapBound` looks once a second, and collects when the garbage exceeds both the live data and 16 MiB. That holds whatever the source is. A lower limit would have ended agents with a crowd of open tickets, and the other collectors [need more memory](../agent-memory.md).

## Test
`HeapBoundTest` checks the rule. Real agents ran side by side under those batches, with `-XX:MaxTenuringThreshold=0 -Xmn1m` to force the promotion. These are their anonymous MiB every 15 s.

| 04dc6709 | 96, 107, 127, 155 |
| --- | --- |
| With the fix | 99, 102, 103, 105 |

The soak itself needs ten cores, and was not run again.

## Cost
Each such collection stopped the agent for 36 to 48 ms on a crowded machine. At the soak's rate of growth that is one every two minutes or so, and receipts wait for it. Keeping the waiting feeds in one reused buffer would make it rarer.
