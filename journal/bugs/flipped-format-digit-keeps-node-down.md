# One flipped bit in the format's version kept a node down

## Who found it

A tester, a model.

## How it showed

The `2` in `raft/data/format` became a `3`, and every start asked for a newer release.

## Cause

The file has no checksum, and cannot get one while earlier releases must read it.

## Fix

Any later version must have a checksum, so an unknown version without one is damage. The node sets its data aside and
fetches a new copy.

## Test

The tester's script holds. `TailTest.anUnknownFormatIsDamageUnlessItHasAChecksum` failed without the fix.

## Cost

Such a node fetches a whole copy.
