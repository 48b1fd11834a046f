# A second recovery refused the hosts' files

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

Hosts still had the first lost log's table, so `recover apply` with all their files exited with 2.

## Cause

The command accepted only the last lost log's tables.

## Fix

An earlier log's table counts for the grants and apps that had their numbers in that log. Passing it over would have
been simpler, but a host that returns late may have the only record of a revoke from the first gap.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

Such a table can bring back a hold that was lifted long ago, for the operator to lift again.
