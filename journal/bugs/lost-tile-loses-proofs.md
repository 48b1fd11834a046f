# A lost tile cost sound receipts their proofs

## Who found it

A reader of the journal, a model.

## How it showed

If a bad block took a tile of the Merkle tree and no other node had it, as in a damaged backup, every receipt whose
proof crossed it could no longer be proved.

## Cause

Tiles were treated as records that only a peer can supply, although each follows from other records.

## Fix

Once the peers have nothing more, `LostTiles` reads the eras concerned, hashes the leaves again, and builds higher tiles
from lower ones. The node stores the result as if a peer had supplied it. Computing a tile for each request was
rejected, since seals are not stored in the order of their leaves, and finding them takes a pass over the era.

## Test

`MendingTest.aLostTileIsComputedAgainWithoutAnyPeer` damages a table at 19 places, and compares a history that computes
tiles with one that does not.

## Cost, and what is left

It takes a pass over each such era, which was not measured. A tile stays lost if one of its 256 records is lost with it.
