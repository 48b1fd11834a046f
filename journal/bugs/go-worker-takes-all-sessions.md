# A Go worker's burst locked others out, and a silent sidecar hung it

## Who found it

A model tester, on the running programs of 0.5.0 (SC5, SC6 and SC9).

## How it showed

A worker with over 1,024 goroutines in `Write` kept every session for ever. A burst of 1,000 silenced the local API for
over 10 s. With a paused sidecar, `Write` waited 10 s for each idle session in turn.

## Cause

The client opened a session for each concurrent call, never closed one, and took silence for a restart.

## Fix

A `Sidecar` has at most 16 sessions, and keeps one when it is idle. Silence ends the call, and the calls that were
waiting behind it.

A client of your own can still take all sessions. The sidecar's half of the stall has [its own entry](burst-stalls-local-api.md).

## Test

`SessionsIT.aBurstOfGoroutinesIsServedAndWaitsForASilentSidecarOnlyOnce`.

## Cost

At most 16 goroutines write at a time.
