# The test of an export's reminders failed when its worker was held up

## Who found it
A developer, a model, on a busy machine.

## How it showed
`PythonIT.anExportIsKeptWhileItsWorkerRests…` failed once, and its output was not kept. It failed again at the first try
when its worker was paused for 400 ms at a time.

## Cause
The test shortens the sidecar's idle timeout from ten minutes to 300 ms. Any longer hold-up of the worker, or of the
server, rightly cost the export that lives by reminders alone.

## Fix
The sidecar's handles take their clock as a parameter, and the test moves it: 100 ms at a time, and in that export only
after a new reminder. The timeout and the rest of 1.5 s are the same, and the second file's content is now checked too.

## Test
The same one.
