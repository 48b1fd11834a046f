# An agent that stopped early in an outage saved no table

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

An agent got SIGTERM 1 s after the log was lost, and left no table.

## Cause

It decided as the stop began, and only if its lease had run out by then.

## Fix

It decides as the stop ends. It saves the table unless the log has recorded its departure, or is in touch while a
standby waits.

## Test

`SavedTableIT.anAgentThatIsStoppedBeforeItsLeaseIsOutSavesItsTable`. It fails on the jars of 0.5.0. The tester's script
holds.

## Cost, and what is left

More stops write the table before they end. That time was not measured.
