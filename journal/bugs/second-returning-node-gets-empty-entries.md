# The second node to catch up was sent empty entries

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

Two followers of five were away for half a minute. The first caught up. The second stored committed entries that had no
bytes, and then stopped at every start with "a log entry has format version 0".

## Cause

`Backfill` read an entry with `ByteString.copyFrom(ByteBuffer)`, which uses the buffer up. The log's tail kept that same
object until the database took it, so the leader stored and sent it empty. The checksum was made as the entry was
stored, after the harm.

The tests missed it because those of a catch-up forced their snapshots with entries of 100 kB. Such an entry bypasses
the tail and flushes it, so `Backfill` only read fresh copies from the database. They also had only one node that
lagged.

## Fix

The tail keeps encoded bytes, and each reader gets its own copy. The Raft library's checksum is now on. It is made as
the leader appends an entry, and is checked on receipt, before storing and on each read from storage.

Nodes may already hold emptied entries. A start treats the log as beginning after the last one. The existing rule that a
snapshot must cover what precedes the log then does the rest: the node's own snapshot covers it, or the node borrows
one, or it sets its data aside.

A new follower refuses an old leader's emptied entries. That leader would offer them for ever, so the follower then
hints that its log is empty, and is sent the snapshot.

## Test

`SnapshotTest` has two nodes catch up in turn, `TailTest` has a reader use up an entry, and `WholeEntriesTest` starts
nodes on spoiled logs. The hint has no test in the repository. It was run by hand against a leader of 0.5.0 on five
nodes, as was the upgrade of a node that 0.5.0 had ruined. Both nodes caught up.

## Wrong turns

The first plan was to set all data aside for any emptied entry. That throws a sound vote away, and on a majority it
would stop the log for good. The new check also broke two cases of `LibraryContractTest`, whose entries had no bytes.
They now have one.

## Cost

A leader computes a CRC-64 of each entry twice, and a follower three times. That was not measured.
