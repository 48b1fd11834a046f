# Recovering a log without ending its grants

## The problem
A [restore](restore.md) makes every stored record unreadable for good. To keep the records, old tickets must work again.
But the lost log went on issuing tickets in the gap: for new numbers, for higher stamps, for a dead grant at its present
stamp, and for a reused number. None of those may ever work, and nothing says which they are.

## Telling a good old ticket from a lost one
Every design gives the new log a new tag key. They differ in how a host knows that a cell is as it was at the recovery.
These were weighed on paper, and only the last was built.

| Design | Verdict |
| --- | --- |
| A cell jumps by a constant at its next revoke, and lower stamps use the old key | It misses a grant that was dead at the recovery and was given again in the gap, whose ticket has the present stamp. Those cells would have to jump at once, and every jumped cell leaves the packed table's common values. |
| Old numbers die at their next revoke, and a new grant takes a new number | Each recovery uses up as many numbers as there are grants. |
| Hosts keep the recovered counts beside the table | It doubles the table. |
| **Each recovery has a band of a cell's turns** | Counts, stamps and epochs do not change. A revoke already clears the turns, so the proof that a count has not risen costs nothing. After a first recovery, cells have 1 or 2 turns. |

`CarriedCells` has the rule. [The sketch in holds.md](holds.md) wanted a "confirmed" flag in each row, so that a lift
of another hold could not free the grant. The turns modulo 4 say that instead, so a confirmation writes no row unless it
moves an end. The price is eight recoveries between restores, and about 100 holds of a recovered grant.

## Keeping a lost ticket from counting as revoked
The bands stop a lost ticket from working. But a host called it revoked once its cell had passed its stamp, and purgers
then deleted data that the manual said was kept. The gap may have given a recovered number to a stranger, so two
revokes of Ada's grant could purge Bob's rows. The simulator had been told to excuse that.

| Design, of which the last two were built | Verdict |
| --- | --- |
| Old tickets never count as revoked | Revoked data from before the gap would never be purged. |
| A cell's count jumps, to a value that also says what it was at the recovery | Each further recovery multiplies the count, and a cell that can be held has 18 bits. |
| Recovered numbers get no other owner | The first owner's own revokes and grants still raise the cell. |
| Retire the numbers that were waiting to be used again | It missed every number that the gap itself had freed. |
| **Pin every recovered number** | Its cell rises only to end the recovered grant. The row counts later revokes, and a new grant takes a new number. Hosts and tickets do not change. |

A receipt waits for open work by way of the cells that its revoke feeds. So a pinned cell is fed even when it stays as
it is, and a row remembers the number that it left. Pinning stops all reuse of numbers, which at a billion grants and
the peak would last three days. So `recover forget-gap` ends it, and a cluster that runs out refuses new grants and names
that command. The simulator now excuses a lost ticket only if its own app has been revoked since.

## The cluster's id
The plan was to keep it. But hosts, the start gate, witnesses and progress files all take an equal id for an equal
history, and two checkpoints that contradict each other would have had one origin. So the first version kept only the 32
bits that tickets compare. A test by someone else then lost 10 of 10 valid rows. A host that had not yet moved over took
each new ticket for its own cluster's, found that the tag did not fit, and purged the data as never issued. Guards of
0.4.0 would do the same, so the fix had to be in the ticket. The whole id is now new, and a table lists the ids whose
tickets it still judges. The simulator had only one host, which always moved at once, and now has a late one too.
The price is that a Kafka partition with jobs set aside may repeat some when it changes owner.

## What a survivor may be believed about
Its last entries may never have committed, and another leader may have given their numbers to other patients. So each
entry now says how far its leader had applied the log, and only that much is replayed. The revokes and holds after that
were asked for in any case, so the new log applies them before it opens. The grants after that join the gap.

## Evidence from hosts
Agents could have sent their old tables to the log. But the ledger cannot find a name from a number, and a receipt needs
the name. So an agent saves its table, and the command compares it with a listing and sends ordinary revokes and holds.
That needs no new kind of entry, and works for a host that returns late. It does rest on the operator fetching the files,
so the log grants and confirms nothing until `recover apply` has run, which demands a table or the word that there is none.

One receipt for each confirmed grant would take five minutes at 30 million grants and the log's best rate of revokes.
So a batch shares one receipt, which counts its grants and does not name them.

## What the checks found
- The simulator's first 100 seeds found an older fault. A table keeps its position in 48 bits, and a restore skipped up
  to 10^14 ids, so a third restore could stop every host. A jump now takes at most an eighth of the room that is left.
- The first `recovery.pml` held even with the app's cell ignored, because its consent system never erred. A revoke that
  the consent system does not know of is just what the gap can hide, so the model and the simulator now confirm wrongly too.
- Reading found that a second recovery must date each grant against the first gap that its ticket crossed. One date for
  all either frees a grant that was withdrawn in the first gap, or never frees those made since.

`verification/sim/plant` catches the `recovery-*` bugs.

## How long it takes
`verification/time-recovery 30000000` ran once, with three nodes, one agent and the command on four cores of a busy machine.

| Step | Seconds |
| --- | --- |
| `recover start` from a survivor | 42 |
| The nodes start, and the host has its table and a lease | 9 |
| `recover apply` with no table | 2 |
| `recover confirm`, of which about 110 s only check the file | 375 |
| All, against a target of 300 | 429 |

Ten seconds of a profile showed half of the command's time, and more of the leader's than any other part, in the JDK's
parser of times. `UtcTimes` now reads the plain form itself. One more run with it, from a backup of the same size and on
4 cores of an overloaded machine, took 35, 11, 4 and 347 s, or 397 s in all. The two runs do not show how much it saves.
A profile then showed the command's one thread busy for 5.6 µs a row, of which a quarter went on patterns and on asking whether each row was another header.
Both now have a quick test first, and the nodes read a confirmation's rows ahead. At 69f5044d, on four cores at a load average of 140, the steps took 26, 8, 2 and 225 s, or **261 s.**
That build also has a cache of the ledger's blocks, and the gains were not measured apart. The export has no end dates, which cost one more pass over the file, and used to cost two.
Nobody has run this with a machine for each node.
