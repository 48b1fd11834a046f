# Open: one fast host makes the loader refuse a newer permit

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

After a revoke beside a host that was an hour ahead, every permit dated within that hour was refused, also once the
clock was mended.

## Cause

A permit must be surely later than the last revoke, and a receipt's late edge is all that the history keeps.

## Fix

None yet, for lack of time. The early edge would let an old permit undo a revoke beside a slow host. The history would
have to keep each revoke's decided time, and give it with a search.

## Test

It has only the tester's script.

## Cost, and what is left

The command names the refusal. A direct grant or a later Consent works.
