# Jobs before an earlier copy get none of their own

## Who found it

A model that tested the running system.

## How it showed

A consumer copied one held job and was killed. Its successor kept 94 earlier jobs for a later hold, copied none, and
lost them to retention.

## Cause

The copier took every offset below the highest copy for copied.

## Fix

It now reads the copies' topic once into an index, and skips only jobs that are in it. The reader uses the same kind of
index, so it no longer scans the rest of the topic for every 8 MB. One partition's failure also no longer ends the
copier's round.

## Test

`SpareCopiesIT.aJobThatIsKeptBeforeAnEarlierOwnersCopyIsCopiedToo`.

## Cost and what is left

An index takes an estimated 100 bytes for each 64 offsets that have a copy among them. Reading millions of copies was
not measured.
