# The child of a component that cannot die wrote after the receipt

## Who found it
A fixer, a model, who was following up the time that a large process takes to die.

## How it showed
A component had its JVM's log on a stalled disk, and was paused. Its kill timer fired, and the receipt said that its
lease had expired, but its effect's child went on writing. So did a Python worker whose sidecar was in that state.

## Cause
Children and workers are killed by the closing of a pipe. A process's descriptors close when its last thread ends. That
is never while one is stuck in the kernel, and otherwise only after its memory has been freed. The guard allows 100 ms a
GiB for that, and 135 ms had been measured on a busy machine.

## Fix
One idle thread has a table of descriptors of its own (`SecondTable`), which closes when that thread ends. A child's
groups are tied by a pipe in each table. Only one thread can be the last, so one of the pipes always closes at once. The
pipes of a worker and of the helper that looks for descendants must have a single write end, which is now in the second
table. They are late only if that thread is the last, and the allowance still covers that.

A helper process made with `CLONE_VM` would have kept the memory, but not have closed a stuck thread's descriptors.

## Test
`StuckIT.childOfAComponentThatCannotDieIsStopped` and `PythonIT.norIfTheSidecarCannotDie` failed without the fix.

## Cost
One more thread in a component that starts children, and in a sidecar. Each call on such a pipe is handed to it. Before
Linux 5.9, `close_range` fails, and the thread shares the JVM's table (`old-kernel-keeps-stuck-components-child`). A
child, or a permit for a worker's `pid`, is then refused by name. No such kernel was at hand, so `LimitsIT` runs a
component under a seccomp filter that answers that call with `ENOSYS`. The sidecar's refusal has no test.
