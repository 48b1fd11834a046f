# Live jobs were skipped after a move to a mirror

## Who found it

A model that tested release 0.4.0 as an operator would use it.

## How it showed

One record had been set aside near offset 1,000. The group moved to a mirror whose offsets start at 0, and none of 200
new jobs ran. Nothing was reported as skipped.

## Cause

The offset's metadata said "all jobs before offset 1,021 have run". MirrorMaker 2 translates the offset and copies the
metadata unchanged. A topic that is made again, and a tool that resets an offset but keeps its metadata, do the same.

## Fix

The metadata names its place, which is a digest of the topic's id, the partition and the group, and the offset that it
was committed with. If either differs, if it reaches past the partition's end, or if it has the form of 0.4.0, it vouches
for no job. The jobs behind the offset then run again. The id is read again after each fetch from which jobs would be
skipped, since a topic can be made again with no new assignment. If the brokers give no id, jobs are repeated.

These options were considered, and not built.

- The topic's name is no proof, since a mirror may keep it and a new topic does.
- The committed offset alone is no proof, since two topics can agree on it by chance, above all at 0.
- A digest of the last finished record needs no admin client. But the consumer would have to fetch that record first,
  and it may be compacted away, or be one that cannot be opened now.

An unclean election can cut a partition short and let it grow again under the same id. That is not detected, just as it
is not for the group's plain offset.

## Test

`GuardedQueueIT.metadataThatBelongsElsewhereSkipsNoJob` has a mirror, a topic made again, a reset and the old form. All
four failed before the fix. A topic that is made again under a running consumer had
[a fault of its own](remade-topic-skips-jobs.md).
