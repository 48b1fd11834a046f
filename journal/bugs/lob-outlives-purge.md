# F3: a large object outlived the purge

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

The text of a `@Lob` field could be read, and was in a new dump, after its row was purged.

## Cause

PostgreSQL keeps it outside the row, with no tickets.

## Fix

Such a mapping is refused at start-up.

## Test

`WiringIT`, in its case `lob`. The service started on 0.3.0, and is refused now under both versions of Boot. The
tester's script, rerun, exits with 0.

## Cost

A new refusal.
