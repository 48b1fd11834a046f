# Mostly fixed: a member starts on another cluster's old disk

## Who found it

A developer, a model, as what was left of [another bug](readded-survivor-keeps-old-log.md).

## How it showed

A member was started on data that another cluster had written, with no `data/owner`, as release 0.3.0 leaves it. It
started, passed its gate, and reported no trouble.

## Cause

Raft tells logs apart by terms and indexes. Data with no owner became the node's own at its first start.

## Fix

There are two checks, since each has cases that the other misses.

**The node reads its disk.** Since 0.2.0, each node records its certificate in the log, under a key that names the
authority. A cluster has one authority, and inherits the records of one more with each restore. So `DataOrigin` refuses
ownerless data that has no record under the node's authority, and has more authorities than restores. It needs no peer,
and `data/owner` is written only afterwards.

**The gate compares cluster ids.** Each answer at the start gate names the node's cluster, and `SameCluster` drops those
that differ from the asker's. A node with a foreign log then finds no floor, and gives none. A log without a snapshot
takes its id from its first founding, but only if a request follows it. A founding alone may never have been committed,
and a sound node would then be kept out for good.

Neither check deletes or moves anything. A tester, a model, noted that a damaged `data/owner` was never written again. It
now counts as none, which `aDamagedRecordOfTheOwnerIsWrittenAgain` shows.

## What is left

The first check passes data with no records, and that of a restored cluster unless it has more authorities than restores.
The records cannot settle this: a copy that was restored from this cluster's backup has records under both authorities,
and so has this cluster if it was restored from the other's. The second check needs an upgraded peer with the right data,
and an id on both sides. A one-node log that had the same name and address also elects itself without asking. To refuse
all ownerless data would stop every upgrade.

## Test

`RestoredClusterIT.norOnOneThatAnEarlierReleaseWrote` and `aMemberWhoseDiskPassesForItsOwnIsKeptOutByTheOthers`, each with
and without a snapshot. All four failed before the fix. They remove or replace `data/owner`, and run no program of 0.3.0.
`aLoneNodeDoesNotStartOnTheOldDiskOfARestoredCopyOfItsCluster` is the expected failure of the rest.

## Cost

`PeerStateReply` has a new field, which 0.3.0 ignores. A start parses each entry of up to 8 KiB in the log once more, which
has not been timed. After a power cut, the log waits until the foreign data has been moved away.
