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

Kafka's issue 20163 meant to exclude it by default, but added the broker's name for it, which starts with `log.`. The
default list in the jar of MirrorMaker 4.4.0 still lacks the topic's name. A rule for the whole broker would bind every
other topic's producers too. A producer cannot stamp records ahead for the mirror's sake, since the same slack would let a
late send land.

## Test

`GuardedQueueIT.aMirrorTakesAJobThatIsAMinuteOld` is an expected failure.

## Cost and what is left

The operator must take that step.
