# B2: backfill is silent about rows from before a restore

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a restore, `backfill` exited with 0 though no row could be read, and always needed `--granted-again`.

## Cause
It took a protected table as done, and took any epoch but 0 for a revoke.

## Fix
It counts the rows with another cluster's tickets, gives them none, and exits with 4. It leaves the restore's skip out
of the epoch, which has no test. A read's error names the restore, and Spring's health does from then on, which
`DataIT.healthSaysThatRowsAreFromBeforeARestore` shows.

## Test
`BackfillIT.rowsOfAnotherClusterAreCountedAndKept`. It failed on 0.3.0, and passes now. The finder's script exits with
0.

## Cost
Each run reads every row's tickets.
