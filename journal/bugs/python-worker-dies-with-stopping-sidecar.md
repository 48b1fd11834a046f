# M35: a stopping sidecar killed its workers

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A worker that was in `write` when its sidecar was told to stop got `SIGKILL`.

## Cause
The sidecar gave up all open permits at once.

## Fix
It waits up to 5 s for them. After a crash nothing holds the deadline, so that must still kill.

## Test
`PythonIT.aSidecarThatIsStoppedLetsAWriteFinish`. It failed with the sidecar of 0.3.0.
