# A member starts on another cluster's old disk

## Who found it

A developer, a model, as what was left of [another bug](readded-survivor-keeps-old-log.md).

## How it showed

A member was started on data that another cluster had written, with no `data/owner`, as release 0.4.0 leaves it. It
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

## Doubt now refuses

The first check passed whatever it could not prove foreign: data with no records, and a restored cluster's, which has
records under two authorities. The second needs an upgraded peer. The guess that the records cannot settle a restore was
wrong. Every node's certificate lasts two years, so the latest end shows which authority came last.

Ownerless data now passes only if no authority is missing and the node's is the last. Anything else is refused, and names
`fenceline node claim`, by which an operator vouches for it. To refuse all ownerless data would have been simpler, but
would add a step on every node to every upgrade. The step is left for data that no release since 0.2.0 has run on, clusters
that were restored from such data, and a cluster's first seconds. The order of authorities rests on the clock of the
machine that issued them.

## Test

`RestoredClusterIT.norOnOneThatAnEarlierReleaseWrote` and `aMemberWhoseDiskPassesForItsOwnIsKeptOutByTheOthers`, each with
and without a snapshot. All four failed before the first fix.
`aLoneNodeDoesNotStartOnTheOldDiskOfARestoredCopyOfItsCluster` was the expected failure of the rest. It now also shows that
the restored cluster's own node needs no claim.

## Cost

`PeerStateReply` has a new field, which 0.4.0 ignores. A start parses each entry of up to 8 KiB in the log once more, which
has not been timed. After a power cut, the log waits until the foreign data has been moved away.
