# A new owner reads everything since the first kept job

## Who found it

The author of kept jobs, a model. It is open where over 100 keys of a partition wait.

## How it showed

With one held job and 1,000 finished ones behind it, a new owner read all of them before the next new job.

## Cause

The offset's metadata had hashes of the waiting keys, but not where each one's jobs end. The owner learned that by reading.

## Fix

For up to 100 keys, the metadata also has each one's last job and its whole hash, and the owner reads only those
stretches. It must still read them, since the last owner may have died before it made their copies.

The whole hash is what makes skipping safe. With half of it, a finished job could pass for a kept one and run again, while
the later jobs of its key were skipped. A filter has that fault by design, so more keys get no such help.

A new version of the metadata would have made an older owner repeat every finished job, in each rolling upgrade. So the
new numbers are further entries under the same short hash, of which an older reader keeps only the last.

## Test

`RetentionTest.aNewOwnerSoonTakesNewJobs` and the test after it. `evenIfOverAHundredKeysWait` is the expected failure.

## Cost and what is left

A key takes 32 characters of a commit and not 11. That was not timed. The delay remains for over 100 keys, up to the last
record that is set aside, and for a key whose waiting jobs are far apart.

## Over 100 keys
No held job can be sent, so the hold of a whole app leaves a few dense stretches, and then hours of finished jobs. The
metadata now ends with up to four `Stretches` that hold every kept job, in 66 characters. Skipping is safe only if the
filter has named no finished job. So each stretch has a sum over its lanes' hashes and first offsets, and the new owner
skips a gap only while what it has found makes the same sum. In `BacklogTest`, with 9,000 keys in three bursts among
90,000 records, a new owner reads at most 20,000, where it read all.

An audit proposed to keep the ranges in the topic of copies. That would make each commit wait for a write, and each
takeover for a read of that topic. We did not build it.

An older owner takes the new bytes for apps, and would write them back after it has kept other jobs. A new owner would
then skip those. So they end in a zero byte, which the older code drops.

If the sums differ, the owner reads on as before. That happens if over 256 keys wait and have finished jobs of the same
apps inside a stretch, which `evenIfHundredsOfThoseKeysHaveFinishedJobsInThatStretch` shows as an expected failure. It also
happens if a lane was held again halfway through its replay, or the last owner died before it had read its own
inheritance. `skippingBetweenStretchesLosesNoJobAndKeepsEachKeysOrder` runs 300 seeds of such cases.
