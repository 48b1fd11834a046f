# Two services each waited for the other's purge

## Who found it

A model tester of [an earlier fix](python-never-purges.md), before its release.

## How it showed

After a weekend off, two services that read each other's tables both refused to start.

## Cause

Each demanded a sweep within the last day.

## Fix

Time in which nothing ran counts against nobody, and a component that purges waits for no other.

## Test

The tester's script held afterwards.

## Cost

A component that purges one table no longer notices that nothing sweeps another which it reads.
