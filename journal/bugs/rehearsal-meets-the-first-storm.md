# Followers rehearsed the lead in the first seconds of a storm

## Who found it
A developer, which was a model, in the compilers' logs, while looking for what is cold when [a storm meets a quiet fleet](../a-storm-meets-a-quiet-fleet.md).

## How it showed
Guards of the far region stopped 2 to 6 s into a storm. That region's node ran a throwaway log for the storm's first 13.5 s. It is one cause among several, and was not measured alone.

## Cause
The rehearsal waited for 2,000 revokes, so that a short-lived node would not pay for it. A quiet node gets those in the first 0.2 s of a storm.

## Fix
`RehearsalPlan` has a node rehearse while it and its machine are quiet, and stop when a real storm begins.

## Test
`RehearsalPlanTest` and `StormRehearsalTest`. Their classes are new, so they could not be seen failing.

## Cost
About 45 s of CPU once for each node, in a fleet of 100 hosts or after ten minutes.
