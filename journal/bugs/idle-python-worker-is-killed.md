# H18: a Python worker was killed outside any call

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A timeout ended a `write` while the sidecar was paused. The worker got `SIGKILL` when the sidecar's timer fired.

## Cause
Only the sidecar could disarm the signal.

## Fix
The sidecar holds the write end of the worker's marker, and the worker arms its own end, and then checks that the other
is still there. Closing the marker therefore disarms it. Either side falls back to the old way if the other is older.

## Test
`PythonIT.aWorkerThatHasLeftItsWriteOutlivesAPausedSidecar`. It failed with the sidecar of 0.3.0. Its script then exited
with 0.

## Cost
The local API has two new optional fields, `tie` and `tied`.
