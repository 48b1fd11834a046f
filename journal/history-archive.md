# When old history may leave the log nodes

## The problem
Six billion revokes a year at about 130 bytes are 800 GB, which no Raft snapshot can carry. But history in the
snapshots has five copies and reaches a new node by itself, and history outside them has neither property.

## Options, weighed on paper
| option | flaw |
| --- | --- |
| Each node keeps segments on its own disk | A replaced node needs a second transfer protocol, or copies vanish one replacement at a time |
| An object store | Another client, credential and service to run; a mounted directory can front one |
| One shared directory | Five copies become one |
| Two directories, dropped once read back | If they are really local disks, every check passes, and the history is lost as nodes are replaced |
| **Two or more directories, each with another node's mark in it** | A cluster of one node never archives |

The mark is an empty file that a node writes after comparing the segment with its own records. Finding another
node's mark is the evidence that the directory is shared. No code can tell whether two directories are on
independent storage; the docs ask for it.

## Eras
Every key starts with its era, replicas cut eras at the same leaf, and no chain of differences crosses a cut.
A segment is then just an era's records in RocksDB's table format: one reader serves both places, and any replica
can check another's file. The name holds the Merkle root at the cut, so a restored cluster that shares
directories with its former self cannot collide with it.

Dropping is each node's own decision and needs no log entry. It has two races, both closed in the code. A reader
opens its cursor before it asks whether the era is archived. A drop is skipped while a save is under way, since
that save's state still lists the era as present.

## What went wrong
- The read-back was first served from a cache, and so checked nothing: see receipt-storage.md.
- The loss of every copy was reported for one round only, until the scrub came round again. Eras in trouble are
  now read in every round.
- A search by grant took 22 ms over one archived era and two in the store. Its two terms took turns, and without
  a cache each turn decompressed a block again. A term's records are now read in a row (f9e834b).

## Dropping only what a backup holds
A backup was written on its node's disk, so it could hold only as much of the archive as fitted there, and the nodes
dropped eras whether or not any backup had them. Raising the limits would only have moved the day on which that failed.
Now `backup --to` names storage, the nodes treat its directory `archive` as one more place for each era, and nothing is
dropped before that. All backups there share those files, so a backup costs only what is new. The price is that disks
grow while nobody backs up, which raises the archive's alert. A first version lost track of the eras when the storage
changed and there was no archive, so a backup now first copies what its storage lacks.
