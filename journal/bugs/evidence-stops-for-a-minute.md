# One failed write stopped a host's evidence for a minute

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A disk was full for a second. The table on it lacked all ten revokes that came 5 s later.

## Cause

The pause that spaced the warnings also spaced the tries.

## Fix

The agent tries again after 0.2 s, and warns once a minute.

## Test

`SavedTableIT.aFailedWriteIsMadeUpForAtOnce`. It fails on the jars of 0.5.0. The tester's script holds.

## Cost, and what is left

A large table that never fits is written again and again. That load was not measured.
