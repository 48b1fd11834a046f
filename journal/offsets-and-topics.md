# An offset counts only in the topic that it came from

## The problem

Three bugs skipped the first jobs of a topic that was made again: [after a rebalance](bugs/remade-topic-rebalance-skips-jobs.md),
[at an orderly stop](bugs/remade-topic-takes-old-offset-at-orderly-stop.md) and [with `latest`](bugs/remade-topic-skips-jobs-at-latest.md).
Each earlier fix had the leaving consumer repair the group's offset, so each left the case in which it could not.

## The options

| option | result in `origin.pml`, or what speaks against it |
| --- | --- |
| The leaving consumer asks for the topic's id, and resets the offset | It was in 0.5.1. A consumer that dies does nothing, and it cost a request at each revoke of partitions. |
| Each commit names the topic that exists when it is made | Fails (`TAG_AT_COMMIT`): that is the very commit which reaches the new topic. |
| Each commit names the topic that its records were fetched from | Holds, if a group with no offset also starts at the oldest record (`STARTS_AT_END` fails). |
| Distrust any offset that names another topic | A mirror copies the metadata, so every failover would run the whole topic again. |

## The choice

The third, with a digest of the cluster, group, partition and offset, so that a tag says nothing where a tool has moved it.
A collision of that digest only repeats jobs. The copier is stricter, and deletes no copy on the word of any foreign tag.

A consumer remembers a partition's topic after it has left, since a Spring task can commit later. If the partition returns
with another topic, its owner's commits count only for what it has been given since.

The first version handed the owner any stored offset without its tag. A Spring listener commits the group's offset again to have its
group confirm it, and that gave the old topic's offset the new topic's tag. A review found it, and on a real broker the next owner then
skipped 3 of 8 jobs. An earlier topic's offset now shows as 0. The model had lacked that step, and now fails with `SHOWS_OLD_OFFSET`.

We meant to delete `startAtFirstCopy` and `withoutOffset` too. They stay for listeners of unguarded topics, which may use
`latest`: a broadcast with a new group at each start would otherwise read its whole topic.

## Cost

A takeover now asks for the cluster's id once, and for each partition's topic. A commit has 65 more characters. Neither was
timed. A consumer of 0.5.1 does not understand tagged metadata, so during an upgrade it repeats the jobs after a kept one.
