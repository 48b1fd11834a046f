# Nothing warned when the inodes ran out

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

Neither the status nor the metric warned, and the node stopped at its next snapshot.

## Cause

The node read only bytes, which is all that the JDK tells.

## Fix

It calls `statvfs`, and warns when a tenth of the inodes are left, or 100,000 if that is fewer.

## Test

`DiskSpaceTest.itWarnsWhenInodesRunOut`.

## Cost, and what is left

Inodes have no reserve, since grants use hardly any.
