# Compaction removes a kept job, and its copy is not used

## Who found it

A model that read the manual and the journal.

## How it showed

Of three held jobs with one key, compaction left the last, and only that one ran after the lift.

## Cause

Copies were used only before the start of the log.

## Fix

Holes between records go through [the check of every jump](retention-in-replay-skips-copies.md) too. A job that this
owner has kept, and that has no copy, is logged as lost. An owner that seeks to the beginning gets no earlier copies
from such holes, since one could bring back a key whose deletion marker has expired.

## Test

`SpareCopiesIT.jobsThatCompactionRemovesRunFromTheirCopies`, with and without a restart.

## Cost and what is left

Each hole with a copy costs a new fetch, which was not measured. A plain job, and a record that was set aside, still
have no copy.
