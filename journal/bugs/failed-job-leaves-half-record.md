# H22: a failed job left half a record

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A job threw half way through a line, or the disk filled. The half was in the guarded file, and spoilt the next job's
line.

## Cause
The guard's flush after a failure made the sink write, and a short write was not undone.

## Fix
The sink ignores the guard's own flushes. After a short write it cuts the file back, if what was added is exactly the
start of its own record. Otherwise it takes no more writes.

## Test
`GuardedFileIT.failedJobLeavesNothingThroughItsWriter` and `writeThatFillsTheDiskLeavesNoPartOfItsRecord` failed with
the jar of 0.3.0. Its script then exited with 0.

## Cost
Each piece costs a look at the file's length, and each file a second descriptor.
