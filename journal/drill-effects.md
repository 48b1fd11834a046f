# What an effect is, in the drill

## The problem

The drill exists to catch a late effect. If its sinks protect themselves too well, it passes whatever the
guard does. If its components misuse the guard, it fails whatever the guard does. The workload format adds
two demands: an effect lands at its end, and an abort takes hold only after 300 ms, even while the sink hangs
or the network holds the bytes.

## Options

These were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| The sink checks the ticket with a guard of its own | The component's guard and its kill timer would then be untested. |
| Each write carries the permit's deadline | A missing kill timer would go unnoticed, as the sink would do its job. |
| The component writes a local file and times itself | Nothing is ever in flight, and the party under test holds the clock. |
| The component sends its write at once and the sink waits | A killed component's write would land. That is a misuse of a direct effect, and would convict a correct product. |
| **The component works, then sends a commit that is void after 300 ms** | chosen |

The 300 ms run from the moment of sending. A component that is frozen after its check and resumed a minute
later sends a perfectly fresh commit, which lands; only the kill timer prevents it. A commit that a split holds
is void by the time it arrives, so an aborted effect really is over 300 ms later.

## A gap that the first design had

The guard's contract says that a direct effect is over once its process is. A commit in the sink's socket
buffer is not: the agent could report "exited", and the receipt complete, before the sink read it. This was
found by reading the contract, not by a failing run. The sink now reads its clock, writes to the component's
socket, and lands the row only if that write succeeds. The component was therefore alive after the recorded
time. The write is the answer that it would send anyway, so it costs nothing.

## Where the sinks live

In the host part's process, sharded by host, behind the same socket as the queue. A job then costs two
wake-ups of the component and one of the host part, and no traffic between machines beyond batched job and
tally messages every 10 ms. The price is that `pause` on `sink` holds the sinks' traffic instead of sending
SIGSTOP. A component cannot tell the two apart.

With 250 components and about 2,000 jobs a second, the host part used 0.25 cores (from `/proc`, on a 32-core
machine that other work kept at a load average above 100).

## The components' own CPU

A wrong guess: that ten seconds of warm-up would compile the components' job path. Each of 250 JVMs runs
about a dozen jobs a second, so methods reached the usual 200 calls in the middle of the measured run.

| JVM option | job threads | compiler threads | jobs a second |
| --- | --- | --- | --- |
| default thresholds | 2.00 cores | 0.73 cores | 1,990 |
| `-XX:CompileThresholdScaling=0.1` | 0.70 cores | under 0.12 cores | 1,790 |

One run each, 5 s of `/proc/PID/task/*/schedstat` from second 9, on the same loaded machine; the second run's
warm-up also took longer. On an 8-core host the difference is a quarter of the machine, which would have shown
in the product's latency. A component has 13 threads and 30 MB of proportional memory (57 MB resident, much of
it shared).
