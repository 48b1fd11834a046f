# A busy Go worker lost its sessions

## Who found it

A model tester of [an earlier fix](client-locks-others-out-of-sidecar.md), before its release.

## How it showed

19% of its writes were refused.

## Cause

Any session between two writes counted as idle, and a full sidecar gave no new one.

## Fix

Sessions that were used within 2 s are spared, and the Go module waits for one of its own. [That was not
all](go-worker-keeps-ended-session.md).

## Test

Only the tester's script showed this part.

## Cost

A write can wait for a session. It was not timed.
