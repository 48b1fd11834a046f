# `RoundsTest` failed in a third of its runs

## Who found it

A model that ran it with 150 seeds, of which 47 failed.

## How it showed

The case of a distant host failed in 3 of 8 further runs.

## Cause

The test answered the first question about the time that a host heard, to give the node a round trip. The hosts are
asked in random order, seeded by a temporary directory's name. If the fan-out's probe came first, the test answered
that, which gives no round trip by design.

## Fix

The test waits for a question that only that host hears. Its assertion is the same, and it passed 24 of 24 runs.

## Cost

None, since only a test changed.
