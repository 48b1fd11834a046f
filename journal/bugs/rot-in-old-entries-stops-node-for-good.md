# Rot in old entries stopped a node again and again

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

One bit flipped in entries that a snapshot covered. The node stopped about 3 s after each start.

## Cause

A start reads only the entries that the node needs. RocksDB met the others whenever it merged its tables, and then
failed every write.

## Fix

Such a failed write leaves a marker. The next start copies the needed entries to a new database, and sets the old one
aside. Setting all data aside was rejected, since rot on two nodes would then cost the majority.

## Test

`EntrySalvageTest`. The tester's script now passes.

## Cost

The node still stops once.
