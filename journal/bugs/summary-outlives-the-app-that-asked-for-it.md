# P18: a reader's own stored row was not a source

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

An app's request copied that app's stored row into another row, which outlived the app's revoke.

## Cause

A source was passed over if its tickets were the reader's.

## Fix

A stored row is a source whoever reads it. A record that is sent after such a read does not mark that ticket as only a
reader's.

## Test

`ChartsIT.aStoredRowIsASourceEvenForTheAppThatItCameFrom`. It failed on 0.3.0 under both versions of Boot, and passes
now. The tester's script, rerun, exits with 0.

## Cost

Such a write fails until the code says which tickets apply, as it did for any other reader.
