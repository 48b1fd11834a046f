# Long scopes that ended together stopped every node

## Who found it
A tester, a model, on release 0.5.1.

## How it showed
300,000 grants with a scope of 3,935 bytes shared one end, on nodes with 1 GiB of heap. A minute before it, all three ran out of
memory, and did so again after each start.

## Cause
The ends of the coming minute were limited by count, at an assumed 120 bytes each. Each holds its whole scope.

## Fix
They are limited in bytes, to the same eighth of the heap. One new end may now push several out.

The node's other stores were read for the same mistake. The intake, the history's queue and its recent chunks, the unwritten rows
and the catch-up blocks already weigh bytes. Keys are hashed, and apps' names and holds' cases have 128 bytes at most. The 64
chunks that are read back can take 16 MB, and one read of ends 20 MB. Settings have no limit, but only an administrator adds them.

A second reading found one more: the history kept its last 512 seals, each of which can name every component. With 20,000
fenced components that differ from seal to seal, 200 seals held 32 MB in `RecentSealsTest`. They now hold 16 MB at most.

Two limits by count remain, and were only read. A link may have 16 messages of up to 2 MB waiting for the core, which only a
host with thousands of components sends. A limit over all links would let one host hold up the others' renewals. And the last
512 versions of the registry share most of their memory, but not if most components change with each.

## Test
`StoredEndsTest.longScopesTakeNoMoreMemoryThanShortOnes`, which sets the new limit and so could not run before. The tester's
script, which showed 34 exits, now shows none.

## Cost
A mass with long scopes is read from the store when it is due, and not a minute ahead. Not timed.

## That cost was a lease
With the script's three nodes on three or four crowded cores, acceptance paused for 7 s in one run and 6 s in another, and a healthy component was refused for 0.75 and 1.2 s. The leader's trace put the pause at the mass's start.
Only a tenth of the ends fitted in memory, and leases wait until all are announced. So the first entries read about 1 GB from the store on the core, to use 20 bytes of each end. Each later entry also unpacked 5,000 ends, to take the 625 that fit.

An end that is read from the store now leaves its bytes there if they are over 256. It then takes 80 bytes, and its revoke reads the rest. A batch unpacks only as many as could fit. Neither changes what an entry does.

| 100,000 such ends on one node with 1 GiB; the core's CPU, one run each | before | after |
| --- | --- | --- |
| Ends in memory when they are due | 35,000 | 100,000 |
| The entry that announces them, ms | 667 | 131 |
| The median of the 159 entries, ms | 43 | 19 |

Both builds made the same receipts in the same batches. In the script, acceptance then paused for 2 s at most, and no component was refused. That is one run, on a machine whose other load was not the same.
An earlier try did not get as far. At a load average of 350 its grants were still being made when their end came, leaders gave up for stalled disks, and the load failed. I put that down to the machine, and did not prove it.

`aMassWithLongScopesIsWalkedWithoutTheStoreAndKeepsItsBytes` tests the memory, and `aMassWithLongScopesIsRevokedWholeInHalvedBatches` passes on both builds. Ends that are set within their last minute keep their bytes, so a mass of those can still fill the limit.
