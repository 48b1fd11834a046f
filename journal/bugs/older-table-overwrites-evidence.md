# An older table overwrote a host's evidence

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

All nodes came back on old disks, and a rebooted host replaced its file with their table. The recovery found none of the
ten lost revokes.

## Cause

The file's name had only the cluster's id, and the agent never looked at what it replaced.

## Fix

The agent first compares the file with its table, cell by cell and as a stream. If the file shows more, it is kept under
another name until the table has caught up. Comparing positions was rejected, since such a log uses them again. `recover
apply` made the same mistake when it chose among tables, and now compares cells too.

## Test

`SavedTableIT.aFileThatShowsMoreThanTheLogIsKeptUntilTheLogShowsAsMuch`. It fails on the jars of 0.5.0. The tester's
script holds.

## Cost, and what is left

Each start reads the old file once, in the background. That time was not measured. A table is still passed over if the
recovered state has a higher position, even one of the other history.

## For 0.6.1

`recover apply` now reads a table from an earlier position too. In one history it can show no higher count, so one that
does is from a log that went back. A number there may mean another grant, so the command holds what it shows and revokes
nothing. `RestoreStepsIT.doubtsAfterARecoveryHoldAndRevokeNothing` runs it. Holds in such a table are still passed over,
since they cannot be told from holds that were lifted.
