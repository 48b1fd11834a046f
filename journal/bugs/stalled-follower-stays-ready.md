# OA8: a follower that cannot keep up stays ready

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

With its syncs hung, it answered revokes with 503 and `/readyz` with 200.

## Cause

Only the lack of a leader made a node unready.

## Fix

Twice a second a follower asks for the leader's index. It is not ready if it does not reach that within 2 s.

## Test

`StalledFollowerIT`. It was not run without the fix. The tester's script was not run again.

## Cost

Two reads of the index a second for each follower.
