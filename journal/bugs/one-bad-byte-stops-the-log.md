# L1, O2: one changed bit spreads to the other nodes

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

One bit changed in a table on the leader. The next snapshot listed the file with a fresh checksum, followers installed
it, and the nodes crashed at every start. With the bit in the history, replacing the other disks in turn lost receipts
on all three.

## Cause

A snapshot made its checksums from whatever bytes were on the disk, and a start checked only those checksums.

## Fix

Each table is read against RocksDB's own block checksums before it is first listed, and at every start and install. The
manifests are checked too. A damaged history is salvaged and mended from the peers, and any other damage to a snapshot
is met by borrowing a peer's. [Damaged disks](../damaged-disks.md) has the design.

## Test

`DamagedDiskIT`: its two tests of damage on the leader fail on the jars of 0.3.0. `MendingTest` changes a bit at 21
places in a table, and `DamageTest` has a snapshot that was sealed over damage. The scripts `one-bad-byte-stops-the-log`
and `replaced-disks-copy-the-damage` now exit with 0. `snapshot-spreads-damage` exits with 0 too.

`DamageTest.aDamagedSnapshotStopsItsSenderAndDoesNotSpread`, an earlier test, timed out once on a busy machine. It needs
the damaged node to keep the lead, and the likely cause is that the lead moved, though no log shows that. It now hands
the lead back, and mends only that node's link at first. Its assertions and its limit of 20 s are unchanged, and another
model read the change.

## Cost

A new table is read twice for its first snapshot, and every table twice at a start. That was not timed. The saved
history has format 4 while it lacks records.
