# RA4: an idle export of another user's was discarded

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A worker whose descriptors the sidecar cannot read rested for 625 s in an export, which was then gone. A worker that had
used `setuid` could not call `write`.

## Cause
Both rest on `/proc/PID/fd`.

## Fix
The client reminds the sidecar of an open export once a minute. `write` is not fixed: it needs the worker to make itself
dumpable, which the package must not decide for it.

## Test
The second export in `slow.py`, under `PythonIT.anExportIsKeptWhileItsWorkerRestsAndNotOnceNobodyHoldsIt`. It failed
with the export of 0.3.0. The tester's script was not run again.

`PythonIT.aWorkerThatIsNotDumpableCanWrite` is an expected failure, for setuid-worker-cannot-write.

## Cost
Each open export has a thread.
