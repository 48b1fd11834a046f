# A Spring Batch reader skipped live rows after a revoke

## Who found it
An independent tester, a model, left it as a lead. A fixer, a model too, reproduced it with Spring Batch 6.1.

## How it showed
A step copied 20 patients' rows and failed at the eleventh. A patient who had been read was revoked, and the restarted job
ended as `COMPLETED` without one live row. That happened with six of seven set-ups of readers, and also with no restart
if a reader paged by offset. A revoke is itself a likely reason for such a job to fail and be restarted.

## Cause
These readers keep their place as a count of rows, and a revoked row acts as if it had been deleted. Even
`JdbcPagingItemReader`, which we expected to be safe, counts within a page.

## Fix
The guard hooks the readers' common superclass, since a reader need not be a bean. `BatchReader` saves a digest of the
tickets that were read beside the count. A restart reads those rows again, and fails with a remedy unless it finds the
same tickets. A reader that pages by offset fails at the first page after a revoke of an earlier row.

It cannot go on from the right row, because that needs the last row's key, which may be patient data and which Batch
does not expose. To refuse every such reader, or every restart after any revoke, would have stopped valid jobs. To store
the tickets themselves would write all of them again at each chunk.

## Test
`WardIT.aBatchReaderSkipsNoRowWhenAnEarlierOneIsRevoked` uses a stand-in for Batch's class, and was not run without the
fix. With the real library, all seven cases now fail with the remedy, and paging by key completes. All eight complete if
an unrelated patient is revoked. Batch 5 was not run.

## Cost
A restart reads the earlier rows again, and a reader keeps each distinct ticket in memory. The time was not measured. A
query that does not return `tickets`, or a page's total, depends on every row that it matches, so any change among those
grants can fail the reader. A run that failed under an earlier release has no digest, and its restart is not checked.
