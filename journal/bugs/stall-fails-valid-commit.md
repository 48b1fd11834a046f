# A valid commit fails after a short stall

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
A commit that was held up for over 400 ms failed, and the whole transaction was lost.

## Cause
The server's timer ended the session when the window closed, although the commit's message reads the clock itself.

## Fix
The message sets a savepoint first, and the timer waits 5 s. If the message is late, Java and Python go back to the
savepoint, check the tickets again and open a new window, ten times at most. A commit still fails, and says so, after 5
s of silence or if it waits out its window for a lock.

That rest is open, and `OpenBugsIT` shows it. The lock is taken inside `COMMIT`, where a failure ends the transaction.

## Test
`ValidWorkIT.aValidCommitOutlastsAStall`. It was an expected failure before the fix, and passes now. `PythonIT` has a
test of the same name, which was not run without the fix.

## Cost
A component that freezes in a commit keeps its locks for 5 s, and not 0.4 s.
