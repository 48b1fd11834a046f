# One sync for an append

## The problem
Every receipt waits for two appends on a majority of the nodes. Each append took two syncs in a row. RocksDB's log grows, so
its sync also writes the inode. A second file then noted that the write had been synced, because
[a last write that rots looks like a torn one](bugs/rot-passes-for-torn-write.md). Reading `EntryDb` showed it, and a profile
gave the disk's thread as many wake-ups as the core.

## Options
A Python loop wrote 300 bytes 200 times, twice over, on a shared virtual ext4 disk.

| | median, µs | CPU, µs | sleeps | rot in the last write |
| --- | --- | --- | --- | --- |
| Append, sync, and then the note | 501, 448 | 156, 122 | 5.2 | is found, and the node's data is set aside |
| **Two pages 2 MB apart in a file of fixed size, and one sync** | 179, 195 | 57, 54 | 2.1 | is mended from the other copy |
| The same with `O_DIRECT` | 216, 252 | 70, 87 | 3.1 | the same |
| Two neighbouring pages, with `O_DIRECT` and `O_DSYNC` | 152, 158 | 46, 44 | 2.1 | may take both copies |

The last is quickest, but neighbours fail together, and not every file system has `O_DIRECT`. I had guessed that it
would win by more. One sync for both the data and the note was ruled out on paper: a power cut that kept only the note would
pass for damage, on every node at once.

## Fitting it in
RocksDB stays as it was, with all of its checks. The *tail* is in front of it, and hands it 128 to 255 appends in one ordinary write. That
append is slower than before, and any of over 64 KiB is as slow. The count was fixed at first, so every node did this for the same entry, and nearly one
receipt in a hundred waited for it. Each node now draws its own.

- **Which records count after a crash?** RocksDB's sequence number would say, but a silent rise of it would drop
  acknowledged entries. A counter in the database would make every table span all keys. Instead the file is emptied before
  the log's end is ever cut, which is rare. Every record in it is then true, and those beyond the database's last are replayed.
- **Going back.** Release 0.4.0 would overlook the tail. So the format is 2 while there is one, and an orderly stop makes it 1 again.
- The first version made the file in one write. Linux then cached it as one unit, and counted 2 MB as dirty for each append. It is now made a page at a time.
- If both copies of the very last write rot, it still passes for torn. Before, that took the write and its note.

## The other hand-offs in a commit
- The library woke a pool thread for each follower, only to queue an append on that follower's connection. `LibraryPool` does that on the
  appending thread, which saves four wake-ups, and one hop on each of a receipt's two commits.
- The library counts unanswered appends, and 8 was chosen for large ones. At 300 a second and 70 ms, a follower needs 21. `AppendWindow` allows 128
  while they are small. That broke the test of a lossy path: with no batching, no frame was large enough to open the
  [spare connections](lossy-links.md), and the leader was deposed. Several late calls now open them too.
- A notice of each commit woke four threads on every follower. While the next beat's requests are waiting, that beat
  carries the news, unless followers feed the hosts or have callers.
- Three fifths of the links between five nodes carry only keep-alives, and now send a third as many. The core sleeps for 10 ms, and not 2.

These were not timed one by one, since the machine at hand had a load of 60 to 80.
