# The Spring storm's readers may meet no stored row

## Who found it
CI, on a busy machine. The lead developer, a model, found the cause.

## How it showed
`SpringStormIT` broke no promise, but failed its own check that some read had got a grant's data before its receipt.

## Cause
The readers ask at random for grants that are about to be revoked or just were, among 40,000. The revokes begin before the
importers do, and take a minute, so on a busy machine few rows are stored before their grants are gone. It was chance whether
a reader met one. Four runs stored 1,285, 410, 208 and 16 rows, and had 44, 8, 2 and 0 such reads. The last two were of later
code, but a run of the final code beside CI's other classes stored 1,064, so the load is the likelier cause.

## Fix
A third reader asks for the first-queued of the next 200 grants to be revoked, from the cache and the exporter in turn. The
other readers, the revokes, the faults and every assertion are unchanged. A run that stored 46 rows then had 15 such reads.

A first version read grants long before their revokes. A second reader, a model, showed that this could satisfy the check with
no read near a revoke, and proposed the present form.

**It can still fail on a starved machine.** At a load average of 165, one run stored no row at all. That is
`timed-tests-share-cores`. Starting the revokes later would cure it, but would change the test's timing.

## Test
`SpringStormIT` itself.
