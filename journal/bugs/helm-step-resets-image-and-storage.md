# The manual's Helm step reset the image and the storage class

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

The log's image went back to the default, or the step failed.

## Cause

It used `--reset-values` to turn the agents on.

## Fix

It uses `--reuse-values --set agents.enabled=true`.

## Test

The tester's script runs the manual's commands. The project has no test of them.

## Cost, and what is left

Not timed.
