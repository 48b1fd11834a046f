# One large revoked record counted as ten

## Who found it

A model tester, on the running programs of 0.5.0 (SC13).

## How it showed

`left_out` was 10 for one record of 5 MB.

## Cause

Each piece of 512 KiB was a record to the sidecar.

## Fix

Later pieces say `continues`, and count for nothing. A file that leaves out held records refuses pieces, since a lift
between two would leave half a record.

## Test

`test_a_large_revoked_record_counts_once` in `calls.py`.

## Cost

A new field in the local API, which an older sidecar ignores.
