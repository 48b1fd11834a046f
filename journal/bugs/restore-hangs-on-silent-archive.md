# `restore` never ends if an archive directory hangs

## Who found it

An independent tester, a model, on the running programs.

## How it showed

It restored the nodes, and then waited for good, although the other directory was sound.

## Cause

It opened the archived files with no time limit.

## Fix

A directory that takes 10 s to open a file counts as having none.

## Test

`ArchiveListTest`, which failed before the fix.
The tester's script now exits with 0.
