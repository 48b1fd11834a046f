# An upsert copied the value that it replaced, without its tickets

## Who found it

A model tester, on the running programs of 0.5.0 (OU1).

## How it showed

On PostgreSQL 18, `WITH r AS (INSERT ... ON CONFLICT DO UPDATE ... RETURNING old.value) INSERT INTO changes ...` stored
Ann's value under Bob's ticket alone, and it was read after her receipt.

## Cause

A row that is wholly replaced did not count as read, because before 18 nothing could see it.

## Fix

From 18 on, an upsert whose text says `OLD`, or whose text is not known, reads the row that it replaces. Every way to
reach the old row has that word, including `RETURNING WITH (OLD AS x)`. Two neighbours had the same hole. A revoked row
that others refer to is replaced in place, and only a top-level `RETURNING` was refused for it. And within a SQL
function, the stack shows the callers' texts and not the upsert's own, so such a text now counts as unknown.

## Wrong turns

Counting every replaced row as read on 18 is simpler, but would refuse `RETURNING new.value`, which works on 15.

## What the fix broke

Counting a SQL function's text as unknown refused every plain upsert in one, as a model tester found. The text now comes
from the catalog, by the name in the stack (`ValidWorkIT.anUpsertInASqlFunctionReplacesAnothersRow`).

## Test

`CopiesIT.soDoesARowThatItReplacesIfItReturnsTheOldValues`, in three spellings, on a live row, on a revoked one and in a
`DO` block. All three spellings failed on 0.5.0's jars. The case of a SQL function has no test.

## Cost

On 18, an upsert that only mentions a column named `old` is refused if it also copies what it returns under fewer
tickets.
