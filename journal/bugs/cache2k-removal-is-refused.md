# A removal from a cache2k cache was refused

## Who found it
A model tester, in the fix for [libraries' caches](library-cache-serves-revoked.md). No release had it.

## How it showed
Under a ticket, `asMap().remove(key)` was refused as a fill.

## Cause
The map removes a key by an entry processor, and every processor counted as a fill.

## Fix
The processor of that one method passes.

## Test
`LibraryCachesIT.cache2kWithNoLoaderIsReadUnderATicket`. The tester's script passes too.

## Cost
A processor under a ticket reads a few more frames of the stack, which was not timed.
