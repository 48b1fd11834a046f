# A crash leaves an export's hidden copy

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
On a file system without `O_TMPFILE`, an exporter that was killed during `finish` left a hidden file until the next
export there.

## Cause
A file that has lost its name cannot be linked again, so the contents are copied to a hidden name first.

## The first fix
Before the copy gets any data, the exporter starts a shell that waits on a pipe and then removes it. That covers the
exporter's death, by the guard's own kill timer for one.

## Why that was not enough
No fix is possible for a crash that leaves no process running, as of the container or the machine. Without `O_TMPFILE`,
a name can be given whole contents only by `link` or `rename` from another name that has them, and the crash can come
just before that call. Writing under the final name would show a part as if it were whole. The copy is written under a
permit, and only its owner can read it. An image without `/bin/sh` gets a warning and no helper.

## Fix
An export to such a file system is refused before it takes any data, and a sidecar refuses the directory when it starts. That removed the hidden copy, its lock, the shell and the search
for orphans, about 250 lines. Exports to NFS now need a local volume.

## Test
`PendingFileTest.aFileSystemOnWhichEveryFileNeedsANameIsRefused`. `aCrashLeavesNoCopy` was an expected failure, and now runs on the only path that is left. Three tests of the hidden
copy's removal went with their code.
