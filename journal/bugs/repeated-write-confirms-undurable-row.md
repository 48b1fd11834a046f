# The repeat of an unconfirmed insert confirms a row that is not durable

## Who found it
An independent tester, a model.

## How it showed
With the synchronous standby down, `INSERT ... ON CONFLICT DO NOTHING` got `08007`. Its repeat succeeded at once, and a
failover lost the row.

## Cause
The first commit was visible. The repeat wrote nothing, so it ended without the transaction that makes a commit durable.

## Fix
A write that meets a protected row counts as written, so its commit flushes. It also [waits for the first
one](commit-visible-before-durable.md), as a broken key and a write to a declared table do.

## Test
`DurableReadsIT.aRepeatedInsertThatFindsItsRowMakesItDurable`.
