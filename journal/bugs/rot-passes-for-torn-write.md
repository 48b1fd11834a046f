# K35, first half: rot in the last write passes for a torn one

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

A changed byte in the log's last write made the node drop that write at its next start, although it had acknowledged it.
After a power cut it has no restart mark, so nothing said that it had lost data. `node trust` counted it, and a one-node
log went on without the revoke.

## Cause

The note of what was synced was written before each write, so it never covered the last one. It was not synced either.

## Fix

The note follows each write, with `O_DSYNC`, before the write is acknowledged. A bad record that the note covers is
damage. One that it does not cover was never acknowledged. The note's format is the same.

Two other ways were weighed on paper. Calling every dropped tail damage would stop the log after an ordinary power cut.
Writing each batch to two files at once would save the wait, but doubles the bytes and needs a second recovery path.

## Test

`TornWriteTest.rotInTheLastWriteThatReturnedIsDamage` and `theNoteOfAWriteIsOnTheDiskWhenTheWriteReturns`, which failed
before the fix. The two tests of torn writes used to spoil a write that had returned, which is this very bug. They now
also put the note back as a tear leaves it.

## Cost

One more sync for each write. On a busy virtual machine, 500 pairs of an append with its sync and of such a note took
0.17 and 0.15 ms at the median, and 2.0 and 1.5 ms at the 99th percentile. A disk whose every sync is slow now costs
leases at half the delay.
