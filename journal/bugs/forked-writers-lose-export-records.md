# Forked children lost records of their parent's export

## Who found it

A model tester, on the running programs of 0.5.0 (SC2).

## How it showed

705 of 5,001 records were missing and one was there five times, with no error.

## Cause

Each child had a copy of the buffer.

## Fix

An export refuses any other process, and a child that leaves the block by an exception no longer discards the file. A
write after the end was lost in the same way, and is refused. Threads now take turns.

## Test

`test_an_export_refuses_a_forked_child_and_a_late_write` in `calls.py`.

## Cost

Children must send their records to the parent.
