# K31: the archive can be the only copy, on one disk

## Who found it

A reader of the journal and the manual of release 0.3.0, a model. A tester, also a model, confirmed it on the running
programs.

## How it showed

With two directories of one disk as the archive, every node dropped its copy of an era. That disk then held the only
copies of those receipts.

## Cause

The archiver only compared the directories' paths.

## Fix

It compares their devices. While all are on one file system it archives nothing more, goes on repairing, and reports
that as trouble.

Two file systems on one disk look like two disks to a process, so the manual still asks for independent storage. A
backup still leaves the archive out, and says so each time.

## Test

`ArchiveTest.nothingIsDroppedToTwoDirectoriesOfOneDisk`, which failed before the fix. The other tests of the archive now
keep their second directory in `/dev/shm`.

## Cost

An archive on one replicated file system needs a second one. The nodes' disks grow until it has that.
