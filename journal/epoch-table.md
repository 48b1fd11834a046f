# The epoch table

## The problem
Every effect needs the current epoch of any of 100 million grants, in under 2 µs and with no remote
call. Hundreds of processes on a host need the same data. And the table is a file, so it can be zeroed,
truncated, copied or put back: a zeroed plain array says "epoch 0", which allows the very tickets that
were revoked.

## Four bytes or one
Almost every epoch is tiny. After a simulated day (17 million revokes, 3% of them on Zipf-skewed
grants) only 1,435 of 100 million cells were above 14, so one byte with an overflow map looked like a
free saving. I built it as a prototype, with four bits of epoch and four of check (`CellsBench`, added in
e43ca26 and removed in cf83734), and ran it beside the real table on a busy shared machine.

| | 4 bytes | 1 byte and overflow |
| --- | --- | --- |
| Memory a host | 400 MB | 100 MB |
| Filling it | 0.88 s | 0.50 s |
| A dependent lookup after a fence, even keys | 234 to 276 ns | 272 to 358 ns |
| The same, Zipf 0.9 | 216 to 267 ns | 247 to 333 ns |
| Of 2 million revoked cells overwritten at random: not seen as damage | 6 | 117,153 |
| Of those, allowing the stale ticket | 0 | 7,962 |

I expected the small table to be faster. It was not: at either size a lookup misses the cache. I did not
find out why it was a little slower. The bytes sent to a joining host are varints either way. So it saves
300 MB a host and 0.4 s a join, and lets one damaged cell in 250 allow stale work. It would also need a
hash table that grows in shared memory under lock-free readers, which the prototype dodged by using the
heap. **Four bytes stayed.**

## Checking a cell without check bits
The first idea was 20 bits of epoch and 12 of checksum. That caps the epoch, which a client that repeats
revokes can reach, and misses one damaged cell in 4,096. Instead a cell is `(epoch ^ mask) * odd`, with
the mask a hash of generation and offset, and the header holds the highest epoch so far. A decoded value
above that is damage, so every bit that the epochs do not yet need is a check bit. The mask's top bit is
set, so zeroes always decode as negative. With this multiplier a flipped bit moves the value by at least
2^24; `TableTest` tries every bit.

The two mistakes differ in weight. Allowing needs the damaged cell to decode to exactly the ticket's
epoch: 1 in 2^32. An untrue "revoked" needs it only to fall below the highest epoch, which is the 6 above.

## What the encoding cannot see
Old data is sound data. A test that put an older copy of the whole table back in place found that a guard
accepted it until its next lease. It now refuses a table behind the position it has acknowledged. For
single old cells, the agent's background check compares the sum of all cells with the sum that it wrote.
That finds them late and prevents nothing, which is why the table is [no longer a file](host-memory.md).

## Repair, growth and screening
- **Any damage starts a new generation.** Repair in place was weighed on paper and dropped. A whole
  table omits zero cells, so a repair must track which damaged cells were never mentioned, on a path that
  almost never runs. A new generation is the path of every reboot. It costs receipts one fence wait.
- **Everyone maps 8 GiB once**, beyond the file's end, so growth needs no remapping. `FileChannel` cannot
  do that, which is one of two reasons for the raw system calls. The other is that its locks belong to the
  process, so an embedded agent would take its own guards for dead.
- **Screening** first took 0.13 to 0.19 s for 2 million tickets. Loading the cells in a loop that does
  nothing else, in batches of 256 and not 64, brought it to 0.07 to 0.13 s. My first comparison of the two
  showed nothing, since the machine's load was above 100; alternating runs on pinned cores showed it.
