# A recovery reset an enrolled host's configuration

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A host that had enrolled with `--shared` got an `agent.json` with the default directory, which the runbook copied over
its own.

## Cause

The command made up a configuration for each host that had none in the cluster's directory.

## Fix

It writes none, and names those hosts. It also leaves out hosts and feeders whose credentials the recovered state had
withdrawn, which the operator had to remember before.

## Test

The tester's script holds. `GapEvidenceIT` covers a withdrawn host that has a directory. No test in the repository
covers an enrolled one.

## Cost, and what is left

The new files of such a host must be copied into its directory, and not in place of it. A withdrawal from the gap still
rests on the operator.
