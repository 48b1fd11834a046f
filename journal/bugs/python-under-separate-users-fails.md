# RA4: an idle export of another user's was discarded

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A worker whose descriptors the sidecar cannot read rested for 625 s in an export, which was then gone. A worker that had
used `setuid` could not call `write`.

## Cause
Both rest on `/proc/PID/fd`.

## Fix
The client reminds the sidecar of an open export once a minute.

For `write` (setuid-worker-cannot-write), the package must not make the worker dumpable. So the direction is turned
round: a sidecar that cannot see the worker's pipe lends it one, which the worker opens through the sidecar's
`/proc/PID/fd`. The worker arms the signal itself, so the sidecar needs no proof of who it is. A lent pipe with no
reader may not have been opened yet, so after 5 s it is closed, with an unknown outcome.

## Test
The second export in `slow.py`, under `PythonIT.anExportIsKeptWhileItsWorkerRestsAndNotOnceNobodyHoldsIt`. It failed
with the export of 0.3.0. The tester's script was not run again.

`PythonIT.aWorkerThatIsNotDumpableCanWrite` was an expected failure.
`aFrozenWorkerThatIsNotDumpableWritesNothingLate` stops such a worker at each line, with and without the sidecar's
death.

## Cost
Each open export has a thread. A hidden worker that is interrupted in a `write` leaves its permit open for 5 s, and a
receipt then waits for its deadline.
