# Tests took a slow sender for a full reader

## Who found it
Developers, all models, on a busy machine. A fixer, also a model, found the race by reading.

## How it showed
`ProxyIT.theDocumentedNginx…` and `StuckExporterIT.aGcLog…` each failed once. Their output was not kept, so it is not
proved that this was why.

## Cause
Both note how much a `SlowReader` holds, revoke, and allow it no more than that. The reader counted as full after 500 ms
without a new byte. A sender that paused for that long, as a new JVM can after its first write, then filled it before the
revoke. `ExportIT`, `BulkExportIT` and `SidecarIT` had the same race.

## Fix
After the same silence, the reader asks the kernel for the window that the sender sees, and waits on while that has room.
No assertion changed. The one test whose answer is too short to fill a reader waits for its handler instead.

## Test
`ExportIT.anExportThatWasSlowToStartLeavesNothingToDrain` failed with the old reader: 128,109 bytes against 100.

## Cost
`SlowReader` needs iproute2's `ss`.
