# A ticket from a recovery's gap jammed a guarded cache's entry

## Who found it

An independent tester, a model.

## How it showed

An entry whose second ticket was from the gap was never dropped, and each read threw.

## Cause

The cache asked only whether the first ticket was foreign. That suffices after a restore, but not after a recovery.

## Fix

It asks `Standing`, which looks at every ticket.

## Test

`GuardedCacheIT.anEntryIsDroppedIfOnlyALaterTicketIsForeign` passes. It was not run against the old code. The tester's
script now holds.

## Cost

A hit of a live entry does no more than before.
