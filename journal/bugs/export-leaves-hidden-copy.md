# A crash leaves an export's hidden copy

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
On a file system without `O_TMPFILE`, an exporter that was killed during `finish` left a hidden file until the next
export there.

## Cause
A file that has lost its name cannot be linked again, so the contents are copied to a hidden name first.

## Why it is open
There, a file can appear whole only if it first has all its contents under another name, and a crash can come in
between. A helper process could remove it after the JVM's death, but not after that of the container or the machine,
which is where such file systems are usual, and exports would then need a shell. It was not built. The copy is written
under a permit, and only its owner can read it.

## Test
`PendingFileTest.aCrashLeavesNoCopy` is an expected failure.
