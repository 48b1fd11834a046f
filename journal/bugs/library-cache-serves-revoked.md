# A library's cache serves revoked data

## Who found it
A reviewer, a model, who saw that the manual's caveat had no known issue.

## How it showed
Ann's effect put a row in a Guava cache. After her receipt, Bob's effect got it and wrote it to a file.

## Cause
A hit runs no statement and makes no write, so nothing checks the tickets.

## Why it is open in part
No general fix is possible, as for [a library's buffer](refused-bytes-leave-with-next-patient.md). A cache is a map in
memory, and the guard cannot know whose data a value holds: the same effect may cache a row and a list of codes.
`GuardedCache` keeps the tickets with each value.

A prototype hooked Guava's cache. It noted the tickets under which each entry was stored, and called the entry expired
once one was revoked. Ann's row was then a miss, as it should be. But a cache's values can be changed in place. A batch
that Ann's job had created, and to which Bob's had added a valid record, vanished with her revoke. A list that Bob's job
had created still gave out what Ann's had added. So it made a silent loss and left the leak, and was dropped.

## What is fixed
To refuse every `put` under tickets would stop the caches that frameworks fill on first use. So the guard refuses only
the application's own code, when it fills a cache of Caffeine, Guava, Ehcache 3 or cache2k. The rule is that of tables: a cache is
guarded, or is declared to hold no patient data. Hits are not hooked, and the stack is read once for each cache that
passes.

Ehcache and cache2k came later. Their loads run with an entry locked, or under a handler that takes any exception for
the loader's or the store's own. So a `get` of one that has a loader is refused before it starts, even for a hit. That
hooks cache2k's hits, at a cost that was not timed.

The price is one declaration for an application that caches a list of codes inside a request. Another library's cache,
one that the application reaches through a library, and a plain `HashMap` still pass. A hook for each would never end,
and an [encrypted value](../encrypted-values.md) is safe in all of them.

## Test
`GateIT.librarysCacheGivesNothingAfterTheReceipt` tries ten ways to fill three kinds of cache. Its first was an expected
failure. `LibraryCachesIT` has the other two libraries, and failed without their hooks. `OpenBugsIT` keeps that failure for Jackson's `LRUMap`.

## A last look
An audit found no fix either, and nothing further was built. A run in which a library's map holds Ann's row, and one in which it holds a list of codes, make the same calls that the
guard can see. So any rule must refuse both or neither, and frameworks fill such maps under whichever request comes first.
