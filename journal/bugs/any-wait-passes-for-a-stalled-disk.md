# Tests took any wait in the kernel for a write to their stalled disk

## Who found it
A fixer, a model, who read `StuckExporterIT` for races.

## How it showed
It was not seen. A JVM that started threads on two busy cores showed state D in none of 393 samples.

## Cause
The tests went on once any thread of the process was in state D, which a page fault also shows for a moment. The process
could then die in time, and `norIfTheWatchdogDiesMeanwhile` would not show its known bug.

## Fix
`StalledDisk.holdsThreadOf` also requires that the thread is in a system call on a file of that disk.

## Test
`StuckExporterIT`, `StuckIT.childOfAComponentThatCannotDieIsStopped` and `PythonIT.norIfTheSidecarCannotDie` use it.
