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
