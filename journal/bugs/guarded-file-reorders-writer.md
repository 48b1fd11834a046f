# A writer over a guarded file lost order and split characters

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A job's heading landed after the rows of a task that it had waited for. Half of a surrogate pair went into another job's
record.

## Cause
Only effects that were nested on one thread landed their piece first. The encoder's one kept character was shared by all
pieces.

## Fix
A task first lands what its origin has written through a buffer, as a nested effect does. The kept half is set aside
while other open effects write.

## Test
`GuardedFileIT.writerKeepsTheOrderOfAJobAndTheTaskThatItWaitsFor` and `halfOfASurrogatePairStaysWithItsOwnJob`. Without
the fix, that failed. The tester's script then exited with 0.

## Cost
An effect's own task can now end its piece early, if both write through a buffer.
