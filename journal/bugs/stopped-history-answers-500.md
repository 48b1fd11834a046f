# A5: a node whose history has stopped gives a final error

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

With one node's disk full, Java calls failed with a server's path, and did not move to another node.

## Cause

Every failure of the history was a 500 with no hint to retry.

## Fix

A history that has stopped, is being repaired or waits for a mount answers 503, without the path. So does a node whose
pools have closed.

## Test

`StoppedHistoryTest` stops a history by the same path, and was not run without the fix. No test fills a disk.
`DamagedDiskIT` meets the 503 only if a repair is under way.
