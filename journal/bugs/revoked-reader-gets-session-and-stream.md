# P22: a request with no reader got a session and a stream

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

After its revoke, a reader got a session's attribute and a listener's events by naming no reader.

## Cause

Neither path asked for one.

## Fix

Both do, as a read does.

## Test

`ChartsIT.aSessionsAttributeNeedsAReader` and `JobsIT.aListenerFeedsOnlyAStreamThatNamesItsReader`. Both failed on
0.3.0, and pass now. The tester's script, rerun, exits with 0.
