# No node logged a confirmation

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A confirmation needs `admin` and gives access back, but no node's log had the id of its token.

## Cause

The endpoint lacked the call that the other administrative ones have.

## Fix

It makes that call, unless the request is a preview.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

There is one line for each batch.
