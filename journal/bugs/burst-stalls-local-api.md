# A burst of new connections silenced the local API

## Who found it

A model tester (SC6), and then the full CI.

## How it showed

`PythonIT.aTimeoutAnywhereInAWriteLeavesNoPermit` got no answer for 5 s, after it had abandoned a connection at each
line of a write. Its cores were 79 to 93% busy then. Soon afterwards the machine's TCP tables had 11,555 rows, and
reading them took 86 ms.

## Cause

Each new connection read the kernel's whole tables on a thread of its own to find its caller, and three times if the
caller had gone. That this was the test's cause is inferred from those figures, as no threads were dumped.

## Fix

One reading now answers everybody who was waiting when it began.

## Wrong turns

I had first bounded only the Go client's connections, which made the tester's script hold and left the cause.

## Test

`SessionsIT.callersThatHaveGivenUpKeepNoOtherWaiting`.

## Cost

A lone caller's reading no longer stops at its row. Not timed.
