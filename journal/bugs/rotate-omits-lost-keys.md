# O7: a rotation does not name the keys of lost disks

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

After a restore and a rotation, a proof by the lost keys still verified with every printed line.

## Cause

Keys were overwritten with no record.

## Fix

The cluster's directory keeps each public key in `signing-keys`, and `key rotate` prints all former ones. Keys that an
earlier release overwrote cannot be recovered.

A second tester, also a model, found that this missed the nodes that are removed from an upgraded cluster, whose keys no
command had recorded. `node issue` and `node remove` now record every key in the directory.

## Test

`SigningKeysTest`. It needs the new method, so it could not be run without the fix. The tester's script now exits with
0.
