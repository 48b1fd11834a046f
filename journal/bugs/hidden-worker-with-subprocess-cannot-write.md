# A hidden worker's write failed while it started a subprocess

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
In a Python worker that was not dumpable and had a thread that ran subprocesses, about one valid write in 600 to 5,000
raised the `ValueError` of a damaged ticket.

## Cause
A child that was forked just then had the write end of the marker's pipe. The worker then did not ask to be tied, and
the sidecar lends a pipe only to a worker that does.

## Fix
The worker makes another pipe.

## Test
`PythonIT.aWorkerThatIsNotDumpableCanWriteWhileItForks` failed without the fix.
