# MirrorMaker stops on a guarded topic

## Who found it

A model that tested the running system.

## How it showed

With its default settings, MirrorMaker 2 copied none of 20 jobs, and its task was killed.

## Cause

It copies the topic's timestamp rule and each record's timestamp, so the mirror refuses whatever is a second old.

## Fix

It is open. The rule holds a send's deadline, and none of Fenceline's code runs in MirrorMaker. The manual now names the
setting to exclude.

## Test

There is none.

## Cost and what is left

The operator must take that step.
