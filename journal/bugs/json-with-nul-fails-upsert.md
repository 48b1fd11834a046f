# An upsert failed on a `json` value with a zero byte

## Who found it

A model tester, on the running programs of 0.5.0 (OU7).

## How it showed

It failed with `22P05`. On a partitioned table, so did an insert.

## Cause

Rows were compared as `jsonb`, which refuses some escapes that `json` keeps.

## Fix

One function, `comparable`, turns every Unicode escape into plain text first, in all the places that compare rows.

## Wrong turns

Comparing the rows' text, as the tester proposed, fails for partitions whose columns are in another order.

## Test

`ValidWorkIT.aValueThatOnlyJsonCanHoldIsStoredAndReplaced`, which failed on 0.5.0's jars.

## Cost

A row is parsed once more in an upsert. Not timed.
