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
