# The result of another work's task had no tickets

## Who found it
A model tester, who tried the fixes of this round.

## How it showed
One request kept the future of its `supplyAsync` in a field. Another took the result with `join` or `applyToEither`, and let it
out after the receipt.

## Cause
Only `complete` and the stages that were waiting for the result passed tickets on.

## Fix
`TaskResults` remembers the giver of each of the JDK's futures that runs the application's code, also through `anyOf`, `copy`, `whenComplete` and a future
that a stage returns. A work that takes a value or a failure, by waiting or as a stage's argument, gains that giver's tickets as a guess. A null passes none,
so a shared chain of tasks stays free of them.

The first fixer had left this out, since a future that is kept for good, such as a table of rates, would stop every later request once its first reader was
revoked. So the result has the tickets of a cache's entry, which leave the reader out, and they are fixed when it is first taken. If the giver had read a
patient's row by then, later takers are refused after her revoke, and the log names the remedy.

Wrong guesses:
- Pushing the giver's tickets to a taker as they came would have passed them before anyone knew that the result is null.
- Taking the result of `anyOf` must not fix the tickets of the task that is still running. That was found by reading.
- The warning was first withheld, since it was logged under the very tickets that it was about.

## Test
`ProgramsIT` joins six ways to offer a future with nine ways to take it. `WardIT.aKeptFutureEndsWithTheRowThatItHolds` has a handler that returns the future,
and `butNotWithItsFirstReaderOrWhatThatReadsAfterwards` has the table of rates. No test has a `ForkJoinPool`'s future.
The tester's script reads on a plain executor, which is [now refused](worker-reads-for-its-starter.md). With Spring's executor in its place, it showed the leak before the fix and holds after it.

## Cost
Each `get` and `join` in the JVM, and each stage that is added, uses a thread-local stack and a weak map. That was not timed by itself.
