# An interrupted `recover start` dropped the fleet

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

After Ctrl-C, the second run exited with 0. It made no feeders, left out a host, and gave another the default
configuration.

## Cause

The first run had moved those directories into its own `replaced-*`, and the second read only its own.

## Fix

A file lists the `replaced-*` of every unfinished run. It is written before anything moves, and deleted once the fleet
has been issued.

## Test

`GapEvidenceIT` stops the first run with a stray directory. It was not run without the fix. The tester's script holds.
The command was not killed at each of its steps.

## Cost, and what is left

The operator must still delete the nodes' `data` before the second run, which the command says.
