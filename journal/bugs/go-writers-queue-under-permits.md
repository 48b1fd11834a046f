# Go's writers waited for each other while they held their permits

## Who found it

A tester, a model, with a real sidecar.

## How it showed

Sixteen goroutines each wrote a piece of about half a second to one file. A revoke killed the worker, which had never
been paused.

## Cause

The module let 16 writes begin, whatever their size. They then queued for the file's lock with their permits open.

## Fix

A write takes one of the 16 turns for each 256 KiB before it asks for a permit, so a piece of 4 MiB is written alone.
A lock for each file was the first idea. It would have put the sidecar's round trip of every small write in series, and
would have missed two files on one disk.

Two `Sidecar` values, or two processes, still share a disk without knowing of each other.

## Test

`TestALargePieceAsksForNoPermitWhileAnotherIsWritten`, which fails on 0.6.0.

## Cost

Large writes to different disks no longer overlap under one `Sidecar`, and small writes wait behind a large one. Not timed.
