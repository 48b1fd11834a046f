# The log's processor time

## The problem
Five nodes used 7.2 cores at the national peak, and the target is 4. In bursts and at 25,000 revokes a second the leader's four cores were full, and once it lost its term.

## Where it goes
These are cores at the peak, from the threads' own times, before the changes.

| | the leader | a follower 25 ms away | the follower 70 ms away |
| --- | --- | --- | --- |
| The core's loop, and the thread that applies | 0.46 | 0.29 | 0.32 |
| The API | 0.30 | | |
| Reading rows ahead | 0.21 | 0.22 | 0.23 |
| Links between nodes | 0.32 | 0.13 | 0.40 |
| The history, the rows and their compaction | 0.23 | 0.24 | 0.26 |
| All | 1.94 | 1.24 | 1.64 |

**There is no hot spot.** Under `perf`, at 20,000 a second, the readers were the largest group, with 18% of a leader's samples. Half of that is RocksDB's two reads for each revoke, of the patient and of the key. No Java method in the readers
or on the loop reached 1%. The rise of 15% in 0.6.0 was not traced, since no earlier release was profiled.

## What was changed
- **A long path no longer counts as a lossy one.** Every path of over 40 ms had each frame deflated, cut into pieces and sent twice, [for the sake of loss](lossy-links.md). That now lasts for 5 s after an answer that is 100 ms late. The far
  follower's thread for incoming links fell from 0.27 to 0.18 cores, and the leader's for spare links from 0.065 to 0.016. A busy machine still causes late answers, and so turns it on when it can least afford to.
- **One reading of the time serves a step's requests.** It was a sixth of the loop's samples, since each lone grant made its own.
- **The threads of heartbeats and entries have the loop's priority.** In the burst that cost the term they had waited two to four times as long as they ran. Lowering the readers' priority needs no permission, but on a shared machine it
  would put them behind every other process. The library starts those threads itself, so they are found by name.
  In one national run of bursts before and one after, which also differ by other changes, the leader's threads for outgoing links waited 0.25 and 0.12 cores, and receipts took 807 / 1,336 and 731 / 1,200 ms. Neither run had an election.

With the first two and the client's joined grants, the log used 6.5 cores at the peak, and the leader 1.5. **The target is missed.**

## A wrong lead
The trace said that a commit took 49 ms where a seal took 31. The stage's own timer said 32. The trace had compared the midpoints of two intervals, of which only one took in the hosts' clocks. It now uses the leader's own clock.

## What to try next
- A filter of the idempotency keys in memory would save one read of two, or about 5%. It must be saved with the snapshot, since a start cannot read 40 million keys.
- Tell loss from load by whether pieces overtake each other, which load does not cause.
- The collector took a seventh of a saturated leader. A goal of 2 GiB for the heap in place of 1 was not tried.
