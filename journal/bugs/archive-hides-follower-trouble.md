# O12: a follower's trouble with the archive is not shown

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

`archive` and `status` showed nothing, though its metric was 1.

## Cause

One node answered for itself.

## Fix

Nodes' probes carry warnings, which the status and `archive` show. They do not keep a node from leading.

## Test

`EdgesTest.theArchivesTroubleOnEveryNodeIsShown`. A run without the fix was cut off before it ended. The tester's script
now exits with 0.
