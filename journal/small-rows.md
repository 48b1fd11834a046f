# A grant in 50 bytes

## The problem
With UUIDs for patients, 3.3 grants each and four fifths with an end date, release 0.4.0 took 148 to 157 bytes a grant.
That is 156 GB at a billion, so the rows leave the page cache, and the core's thread then read them from the disk: grants
took 9.6 s at p99. Two thirds of the bytes were the ends, each of which stored its whole target as text.

## Options
Each row is one run of a ledger by itself, with 1.5 million such grants and a full compaction. A read is one patient's
row from the page cache. The four ran at once, on four busy cores.

| | bytes a grant | a read, µs |
| --- | --- | --- |
| The old rows with Zstandard | 85.8 | 10.8 |
| Packed rows with LZ4 | 55.3 | 6.5 |
| **Packed rows with Zstandard** | 48.9 | 12.6 |
| That, with a trained dictionary of 16 KB | 47.0 | 15.5 |

I had guessed that compression alone would give 60 to 70. Packed rows store differences between a patient's grants, which
a bulk load flatters. With the grants made in random order over a year, the chosen form took 50.4 bytes. A running node
that was loaded with 12 million through the client had **50.8,** with no forced compaction. Nothing larger was run.
A read costs twice what it does with LZ4. The rate of bulk revokes was not measured again, and probably pays for that.

| on paper only | why not |
| --- | --- |
| An end holds only a short hash of its patient | About 42 bytes. But every key changes, and each end then costs a seek in every level |
| Many ends in one row | Ends that are granted singly, months before one midnight, would each need a read and a write of that row |
| Binary UUIDs as keys, and a table of scopes | Two lookups until every key is moved, for what the compressor finds anyway |

## The migration
Rewriting 100 million rows in one entry would outlast every lease. So both forms are read, and a first byte of zero
tells them apart. Rows stay in the old form until the first entry of version 5, as a node of 0.4.0 may be sent them.
The walk that [frees numbers](reusing-numbers.md) then packs the rest.

Three nodes of 0.4.0 with 400,000 grants were upgraded one by one under 200 revokes and 100 grants a second. All 15,440
revokes and 7,720 grants were read back. The last step stalled acceptance for 2.5 s, of which 1 s is the known wait for
an older node, and five gaps of 0.3 to 0.7 s followed. The walk had begun at once, in cold code, so I suspect it. It now waits
30 s after an upgrade, and takes at most a fifth of the core's time. In a second run, with the agents and guards of 0.4.0, the stall
was 2.2 s and one gap followed. The upgrade cost no work, every request was read back, and receipts took 7 / 63 ms in the 45 s in which the walk was due.

## No disk on the core's thread
Grants now read their patients ahead, as revokes did, and a lookup has another thread touch its rows first. The core
still reads large patients' rows, holds, Consents' records, early revokes and the queue of free numbers itself. The run with a
dropped page cache was not repeated. [Later work](a-billion-grants.md) did both.

## What it costs at the highest rates
Release 0.4.0 and ba28850b ran in turn on 32 cores, with `bench fenceline-peak` on 10 million grants and `bench fenceline-singles --every-ms 0 --clients 2`. The second build has many
other changes too, such as frequent snapshots, so this does not isolate the rows. Only the third pair had its processors to itself. In the others they waited 130 to 1,229 s.

| thousands a second | 0.4.0 | ba28850b |
| --- | --- | --- |
| Grants loaded | 285; 276; **398** | 185; 296; **370** |
| Revokes in batches | 195; 182; **299** | 121; 200; **265** |
| Single revokes | 33; 79; **102** | 55; 94; **90** |

So revokes are about a tenth slower, and single ones have fallen below the target of 100,000. Each whole run took 11 to 26% more processor time. [A cache of blocks](cached-blocks.md) has since won that back.
