# A deadline for a Python worker

## The problem
A worker took a permit from the sidecar, froze, and wrote a file 8 s late. The receipt said `kernel-timer`, which was true of the sidecar
and not of the worker. The permit rested on the caller's word that some receiver had a time limit.

## Options
These were weighed on paper.

| option | verdict |
| --- | --- |
| Port the guard to Python, on the shared memory | The lease logic twice, and the copy would not run under the simulator |
| The sidecar performs every effect, SQL included | Right for files and HTTP, where it already has the code. For SQL it would hold the worker's password on a port open to every local process, and psycopg would be lost |
| Kill the worker at the deadline, for everything | Stops a local write, but not a `COMMIT` that is already in the network, nor a send queue |
| **Each effect by its own means** | Exports are the sidecar's. A write to the worker's own file is under a kill. A commit sends the Java library's SQL, which the sidecar hands out |

## The kill
The sidecar kills a worker that still has an aborted permit 0.4 s before the deadline. If the sidecar is frozen too, its own timer kills it,
and something must then kill the worker. `PR_SET_PDEATHSIG` works only for children. So the sidecar holds both ends of a pipe with `O_ASYNC`,
`F_SETOWN` the worker and `F_SETSIG` SIGKILL: when either end closes, the kernel signals. It keeps the process and not its number, so a reused
PID is safe. The caller must own the connection's socket, or a PID from another namespace would name the wrong process.

The package has no `with permit:` block. The first thing that anyone writes in one is a buffered write, which lands after the block.

## The test
`python/tests/frozen.py` traces one run of an effect, then forks a worker for each line of the package that ran, and stops it there: 15 for a write,
29 for an export and 52 for a commit. After the receipt all are woken, and nothing more may land. Four of the writers hold a permit and are killed;
no exporter or committer is.
