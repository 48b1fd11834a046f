# Damaged disks

## The problem

Release 0.3.0 had one answer to damage: set all data aside, and fetch a copy. That was safe only while a checksum was
made from sound bytes, which nothing ensured. Checking the blocks is easy. The danger is what follows: 0.3.0 may already
have spread one bad block to every node and backup, and setting data aside on each would turn a few bad receipts into a
total loss.

## The options

Only the chosen design was built. The others were turned down on paper.

| Option | Why not |
| --- | --- |
| Set everything aside on any damage | With a majority damaged, the log never starts again. |
| Set it aside only once the peers hold every accepted entry | With two of three damaged there is no leader, and all wait. It is kept as the last resort. |
| Leave a bad block of the history where it is | RocksDB stops taking writes when a merge meets it, which was at every fourth snapshot. |
| Let a damaged node vote without a state | The library cannot be made to send a snapshot to a follower whose log is current. |
| Salvage through the database's iterator | A seek fails if the block of any table does, so one small table that spans all keys hides the rest. |

## The choice

**The history is mended by records.** They never change and are the same on every node. Each table is read by itself,
and the keys between its sound blocks are noted as lost. A node asks its peers for those ranges, and a peer answers only
for keys that no later event can write. So nodes that are damaged in different places mend each other, and no log or
vote is touched. A read that a lost record might have answered fails, unless the record that it found covers the wanted
position. A node that installs a snapshot with such ranges first fills them from the store that it is replacing.

**Any other damage to a snapshot is met by borrowing one.** The node asks its peers before Raft starts, so no leader is
needed. It takes a snapshot that reaches its own log, and keeps the log and the vote. Peers on 0.3.0 lend none, and the
node then sets its data aside, once those that answer meet every majority.

## What was measured

With 10,000 receipts, one changed bit in a backup cost the proofs of 512, in both runs that were looked at: one block
holds two tiles of the tree. With the bit on a running node, or in different places on all three, no receipt was lost.
The time that the checks add to a start and to a snapshot was not measured.

## What failed

The first borrower answered nobody while it waited. That was safe, but the operator saw only an unreachable node. It now
serves its status, and tells its peers that it has lost its data.

## What is left

- A lost tile is [computed again](bugs/lost-tile-loses-proofs.md), unless one of its records is lost too.
- If the block with the history's saved state is damaged, the table cannot be salvaged, and the node borrows a snapshot.
  If that block, or the ledger, is damaged on every node, the log waits with its data in place, and needs a restore.
- Nothing scrubs a running node's tables, so rot in a file that is never read is found by the next start, backup or
  transfer.
