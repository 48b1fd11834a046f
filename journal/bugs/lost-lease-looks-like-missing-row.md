# S7: a lost lease looks like a missing row

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Under Boot 4, `findById` with no lease gave an empty result.

## Cause
In Hibernate 7.4, a failed statement marks its transaction for rollback, and `find` then returns null for an error of no
known kind, or one of the connection.

## Fix
A query's refusal is an `SQLTransactionRollbackException`, whichever of the three states it has.

The first fix made `FL002` an `SQLTransientConnectionException`, on a reader's account of Hibernate, and tested only the
type. That is the other kind that `find` swallows, as the finder's script showed once it was run again.

That mended one library. A handler that catches every failure of a lookup still gave 404: five handlers answered 404, 404,
503, 503 and 503. So the response now remembers a refusal for want of a lease, and turns a 404 or 410 into 503. Other
statuses stay, since a handler may have tried again and committed, or may serve a fallback on purpose.

## Test
`DataIT.aHostThatIsCutOffReadsNothingAndSaysSo` asks those five handlers over HTTP under both versions of Boot, and counts
the rows that were taken for missing. `DriverIT` checks the type for each state.
