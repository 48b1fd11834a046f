# The table and the slots are not files

## The problem
They were files in the host directory, and every number in them showed its own damage. But an older copy
is sound data. Old cells written back under a running agent, as `dd`, `cp` or `rsync --inplace` would,
allowed stale work until the scrub's sum showed it, up to 200 s later. An old slot hid a frozen guard's
open effect, and its receipt completed early. The docs called this outside the assumptions, though the
promise was that damage to any file never ends in an allowed effect.

## Why no check in the files can do
Freeze a guard, revoke, let the agent bar it, put the whole directory back, and wake the guard. It has a
lease, and sees exactly the bytes that it saw before it froze. So whatever tells it the truth must be
something that a restore cannot write: the kernel, or memory without a name.

## Options
Only the last was built. The others fell to argument, not to measurement.

| option | why not |
| --- | --- |
| A hash tree, checked on each read | Fails the case above, and costs a cache miss a level |
| inotify in the agent | Shrinks the gap to the agent's reaction time, and a paused agent has none |
| `fstat` before each effect | A system call on a path that is already near its 2 µs, and the agent's own page faults move the times too |
| A file lease, which makes a writer wait | Refused while the agent has the file open for writing |
| System V shared memory, or `/proc/PID/fd` | Neither crosses the namespaces of separate pods |
| A memfd sealed against writes, and the file as a checkpoint | Twice the memory. The next agent could not write it, so a frozen guard would keep a table that nobody updates, and could not be barred |
| **Memfds that the agent hands out over a socket** | |

The layouts, the cores, the simulator and the path of an effect did not change. The memory is sealed against
shrinking, so the guard lost all its handlers for faults on truncated files.

## Surviving the agent
Files gave a restart for free, and that was the hard part to keep.

My first plan had each guard send its own slot back. But a guard that is frozen, or dies while the agent
is down, sends nothing, and a missing slot holds up every receipt in the cluster for 4.4 s. With 1% of
components paused, that is most restarts.

So the agent leaves the descriptors of the table and of all slots as unread messages in a socket, the
**vault**, and every guard holds that socket. Any one guard that runs can pass on all of it. A standby
gets it in advance, as if it were a guard. The descriptors are `O_PATH` and the memory has mode 600, so a
component of another user can do nothing with them but throw them away. Safety never depends on the vault: what
is missing is waited out, as a missing file was.

A new agent cannot ring a bell that it has not mapped, so a guard that goes 450 ms without a renewal looks for
`heir.sock` ten times a second. A shared lock on the `table` file tells the agent whether anyone is there to wait for.

## What it costs
`agent/bench Guard` at 100 million grants, files and memory alternately, three runs each on 8 cores of a shared machine.
The differences are within the noise, except perhaps the first lease.

| | files | memory |
| --- | --- | --- |
| A direct effect, over 15 passes | 1.22 to 1.68 µs | 1.25 to 1.84 µs |
| From start to a first lease | 0.62 to 0.76 s | 0.72 to 0.90 s |
| Taking in a whole table | 1.65 to 2.13 s | 1.65 to 1.96 s |

- Stopping and starting an agent inside a running JVM, with 600 guards, took 0.5 to 1.0 s in 13 tries, and refused no job. The wait for a guard
  is up to 0.5 s of that, which a new JVM's own start hides.
- A host on which every process ends fetches its table again, where it used to find it on the tmpfs. That
  includes each restart of a component with an embedded agent. A checkpoint at an orderly stop would save it,
  and was left out: it is a second way to start, for a case that is no slower than a reboot.
- Guards and agents of 0.1.0 do not work with the new ones. A guard that could use either kind of agent was built
  (88d81bf) and removed, since it kept the unsafe path alive.
- The agent has one more thread. Accepting in its 50 ms chores would have made each `open` wait for them.
