# `RandomAccessFile.writeBytes` ignored an abort

## Who found it

A model tester, on the running programs of 0.5.0 (G3).

## How it showed

A revoke killed the whole component.

## Cause

The gate's list of that class's writes had three names, and the effects' list had one.

## Fix

It has all three.

## Test

`AbortIT.textThatIsWrittenToARandomAccessFileStopsToo`, whose JVM died on 0.5.0's jars.

## Cost

None.
