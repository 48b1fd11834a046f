# H12: a file was named for a revoked reader

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Rows were written inside `guard.run` under an app's ticket. The app was revoked, and `finish` still named the file with
them.

## Cause
The export checked the permit's tickets, and remembered only the data's.

## Fix
Each span also refers to the tickets of its permit, which `finish` holds and checks like the others. Spans share that
list, as a unit of work may have thousands.

## Test
`FileExportIT.whatWasWrittenInAPermitGoesWithThatPermitsTicket` failed with the jar of 0.3.0. Its script then exited
with 0.
