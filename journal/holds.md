# Holds in the log and the table

## The problem
Only a revoke could stop access, and a revoke is final: purgers delete its data within a second. So every doubt either
leaked or destroyed. A hold has to stop work by the same deadline, and then give the same tickets back. It must not cost
a word for each grant, or slow the check of other tickets. Recovery and a packed table will be built on it.

## Where the state lives
These were weighed on paper, and only the last was built.

| Design | Verdict |
| --- | --- |
| A second array of counters | It doubles the table. Kept sparse, 100,000 scattered holds still touch most of its pages at 100 million grants. |
| A set of held grants in shared memory | It needs a hash table that grows under readers without locks, and its own detection of damage. |
| One bit in the cell | It is the smallest, and has no limit. But it falls. Parts of a table come from several nodes in any order, so an old part could clear a newer hold. `-DFLAG_FOR_TURNS` in `holds.pml` shows it. |
| **A counter in the cell's spare bits** | Cells still only rise, so the feed, snapshots, transfers and feeders needed no new message. |

A value is a count of revokes and a number of *turns*, which is odd while held (`CellValues`). A cell without turns is
stored as before. One with turns has bit 30 set, so the comparison that already looked for damage sends it down a second
path. A guard of 0.4.0 takes such a cell for damage, which refuses work and purges nothing.

Three first ideas were wrong:
- **Comparing values as numbers.** An end is announced to hosts before the ledger revokes it. A hold and a lift in
  between would have outranked the announcement, and revived the grant. So the order is by count, then by turns. That
  also lets a revoke clear the turns.
- **Turns in the low bits.** A flip of bit 30 would turn a count of 2 into a count of 0 that had been held and lifted,
  which allows a revoked ticket. With the turns above the count, that flip gives a value without turns, which is damage.
- **Letting a grant begin as held** under its patient's hold. A grant takes no position, so nothing would bring its held
  cell to hosts ahead of its ticket. Now nothing that an open hold covers can become live. A bar then needed no
  mechanism: it is a hold that a revoke opens.

The price is two limits. A cell can be held 2,047 times between two revokes, and only while its count is below 262,144.
A hold past either is refused, and a revoke never is. Turns also use up check bits: a random word passes as sound about
`highest turns + 1` times as often as before.

## The ledger
A hold's id is its position, and a lift names ids, so a late lift cannot free a newer hold. Lifting by case would have
needed a key that never expires. A closed hold leaves a small row for good, so that a repeat gets the same receipt. A
hold feeds every cell that it covers, even one that is held already, since its receipt must wait for the same open
effect.

## The cost of a check
Nanoseconds for each ticket, with its tag, in a table of 1,024 grants that stays in the cache. Each figure is the median
of seven alternating runs, each the best of 15 rounds, on four pinned cores of a busy machine.

| | `Table.verdict` | `findRevoked` |
| --- | --- | --- |
| Before holds | 23.8 (23.1 to 25.3) | 23.6 |
| No hold anywhere | 24.3 (23.2 to 27.0) | 24.0 |
| Another app is held | 24.0 (23.3 to 26.7) | 24.0 |
| Its own app was held and lifted | 28.0 (27.4 to 30.7) | 27.4 |

So a ticket that was never held costs the same within the noise, and one that has been costs 4 ns more. That was about
8 ns until the reader remembered the header's highest turns. At 30 million grants a check took 250 to 340 ns in all four
cases, and the noise hid any difference.

## Upgrades
An agent of 0.4.0 would store a held value as a huge epoch, and its purgers need no lease to act on that. Withholding
its lease is thus not enough. A node hangs up on such agents as it applies the declaration, before it can have a hold to
feed. Old guards are refused by their new agent, on a flag in each later lease. The fence wait runs on the leader's boot
clock and ends with an entry of its own, since the wall clock may jump.

## How the later formats fit
- **The packed table** was to have eight four-bit codes with fixed meanings. [It learns them instead](packed-table.md).
- **Recovery** was to keep a "confirmed" flag in each row, and to make stamps jump. [It needed neither](recovery.md).
- **Reused numbers.** Marks name a patient, an app and a scope, and never a number. Revoking the cell before it is reused
  clears its turns, so a new owner inherits no hold. Do that even if the grant ended with its app.

- **The packed table.** Eight four-bit codes share a checked word. Twelve codes cover counts 0 to 3 with 0 to 2 turns,
  three cover counts 4 to 6, and the last points to a wide cell, which is today's value. The wire and the ledger do not
  change.
- **Recovery** gives each live grant one turn, and confirming gives it a second. Both have codes of their own, and a run
  of equal values packs to about a bit a cell. It should store no hold for each grant: keep one hold for the recovery
  and a "confirmed" flag in the grant's row, and let `OpenHolds.over` and `HeldCells` count that as cover. A second
  recovery would make every cell wide, so the table's header should say which values the codes stand for. The jump of
  stamps must stay below 262,144 or become a flag, or a cell that has jumped cannot be held.
- **Reused numbers.** Marks name a patient, an app and a scope, and never a number. Revoking the cell before it is
  reused clears its turns, so a new owner inherits no hold. Do that even if the grant ended with its app.

## What the checks found
The simulator's seeds from 1,000,000,000 on add holds, so the earlier seeds keep their traffic. It catches each of the
eight `hold-*` bugs within two seeds. The new seeds found no fault in holds, but two older ones:
[an earlier recall](bugs/earlier-recall-trusted.md), and a kill dated 3 ms early by an agent that paused in its poll.
After those fixes 5,000 seeds passed, with 350,761 holds. The first `holds.pml` failed wrongly, since its host took a
position without those before it.

## What callers do with a held ticket
`Refused.ticket()` stays null for a hold, because result sets, caches and entities take a ticket there for a revoke, and
would skip or evict. `awaitLease` would return at once, so it pauses a thread that has just met a hold, for 250 ms at
most. Waiting for the lift would have stopped that thread's other jobs for its whole timeout. From reading, caches,
batches and exports fail and keep their data. Kafka consumers keep the job and try it every 50 ms, which blocks the jobs
behind it.

Reading was not enough for protected tables. `HeldRowsIT` showed that seven of ten statements got past a hold: four
overwrote, deleted or silently kept a held row, and three failed with an error that told of it. Rows that a statement
only changed were looked at for revokes alone. Now a run fails if it used a held row, or if it failed after scanning
one. Failing every scan past a held row would also hide that the row does not match, but one hold would then stop every
query without an index. A Python transaction likewise screened only for revokes before its first write.

## Queries that leave held rows out
A caller can ask a query to leave held rows out. The server deletes a hidden row that is in a write's way, so the plan
must show a pure query first, and those tickets are hidden from that one statement. A read-only savepoint was the first
idea, but it refuses `FOR UPDATE`, and a function could catch its error. The count is of grants, since the server
reports tickets and not rows.
