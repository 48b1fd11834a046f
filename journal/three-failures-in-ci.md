# Three tests that failed once in CI

`ReturnsIT`, `OneMachineIT` and `SpringStormIT` failed in one CI run, having passed in two local ones. CI kept only the end of the last one's output: a Spring
importer had died 0.3 s into its first batch, just after its first refusal.

## The wrong guess
All three ran beside other drills, so I blamed the processor, and the evidence seemed to agree. One small drill uses 8 to 10 cores on average. With four at once on a
quiet 32-core machine, `small-returns` recovered in more than its limit of 1 s in 8 of 18 runs. On 8 starved cores a cold Spring worker needed 2.9 s to unwind from
an abort, 60 ms short of its kill. I had already asked for the drills to be kept apart.

Two things did not fit. CI's class times were normal, so it was not starved. And `ReturnsIT` failed again at a modest load, with times in clusters, near 0.2, 0.8 and 1.3 s,
which starvation does not produce. Both failures were bugs in the product.

## A close that counted as an answer
A trace of the agent's dials showed it. At the heal, the attempt on the dead leader was closed by its proxy. Netty signals a completed read at the end of a stream too, and the agent
took that for the first bytes of a handshake: it hung up its attempts on the two live nodes, and waited 600 ms before dialling again. If it then dialled the dead node, it waited twice. Any load balancer in front of a dead
node does the same. The agent now watches for bytes beneath TLS. `RedialTest` could not see this, since its network never called `gotBytes` for a close; `ClosingNodeIT` uses a real socket.

## A deadlock in a process's first abort
Spring Boot's class loader reads its jar through a `FileChannel`, under a lock. The guard's hook on that read took the abort's lock. The abort's thread held that lock while
it first used the class `Waits`, and so needed the loader's. It takes a first abort that meets a class being loaded, and the kernel then kills the worker: safe, but one patient's
revoke had ended everyone's work. Some twenty cold starts did not show it; I found it by reading. With a 60 ms pause put inside the lock, the JVM reported this deadlock in three of
eight workers. `SpringStormIT` passed even then, since it restarts dead workers after its first phase. Interrupts now have a lock under which nothing else runs.

## The third
`OneMachineIT`'s output was lost, and it passed every local run, one at a load of 130. Its cause is not known. It uses the same dials, and it ran beside two other drills. Drills now take turns,
and a run ends with a short block for each failure.

## Two more, in a later run
`GuardedDataSourceIT` on Java 17 and `ConsoleOutageIT` failed on a busy machine. Neither was load, nor any of the suspects (the hooks on tasks, the abort's locks, ReadIndex).

On Java 17 the servers run in a second JVM, which takes orders on its input. One test cuts off its host from inside an effect, and since 9925669d the guard refuses an effect's write to
a process that was not started under its tickets, and closes the pipe. So the cluster ended, and five later tests each waited 30 s for it. The summary showed one of those five; the first
failure in the log named the cause, and that test fails alone too. The guard was right. `ForkedCluster` now gives its orders in `Permit.outside()`, and the test is unchanged.

The console's was a bug in the product. Once a receipt is complete, the dialog enables Save, fetches the roll call, and loads the page again. If the node died before that last load, the dialog
took it for a failure of the receipt: it blanked the page and retried twice a second, each time writing over "Nothing was saved". Now a failure there leaves the receipt as it is.
`ConsoleReceiptsIT` fails the requests at that very point, and failed before the change.

## On a faster machine
`OverloadIT` failed because a node kept up with its 750,000 revokes a second, so nothing was refused. The test assumed a
slow machine. It now doubles the rate until something is refused, and holds each step to the same limits.

In the same run `small-rollout` had one receipt of 1,002 ms, against a limit of 1,000. No receipt had waited for a host.
The leader stalled for 0.3 s while twenty components started, beside several builds and simulators that were not part of
the run. It was deposed, and its [cold successor](fast-failover.md#to-the-complete-receipt) took 0.55 s more to catch
up. No remedy for that was found, and the test is unchanged, so it can fail on a starved machine.
