# A record with no value carried data in its headers unchecked

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

A job sent a row's text in a header of a record with no value. The record had no ticket.

## Cause

Every such record was taken for a deletion marker.

## Fix

If work with tickets sends it with headers other than Spring's or a tracer's, it is a job. The key of a true marker is
still unchecked, since a deletion must pass after a revoke.

## Test

`JobsIT.aRecordWithDataOnlyInItsHeadersIsAJob`. It failed before the fix under both versions of Boot, and passes now.

## Cost

A deletion with headers of the application's own now stops with its work's tickets.
