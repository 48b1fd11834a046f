# Effects that are open when a revoke comes

## The problem
A receipt must wait for an effect that passed its check before the revoke, and for nothing else. If a
frozen worker held every revoke, 1% of frozen workers would put the p99 at a whole lease. And the kernel
timer that makes a frozen effect safe must not kill workers that are merely cut off.

These choices were weighed on paper; only the chosen ones were built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What a slot shows | Each open ticket: grant, app and stamp | A count holds every revoke. The grant alone makes a stream under a new epoch hold the revoke of the old one |
| Who finds the held revokes | The agent, as each feed arrives: it matches stale open tickets against that feed | A window of recent changes needs a size, and a rule for overrunning it |
| How long a dead process holds | Until its lease is surely out | Releasing on exit is wrong, because a dead sender's write can still land |
| Seeing an exit | A lock on the slot file, which the kernel drops | A process id means nothing in another PID namespace, and is reused |
| When the timer is armed | Only while a direct effect is open | Leaving it armed would save about 0.6 µs an effect, the measured gap between the two kinds, and kill every idle worker that is paused |
| A guard's request for a lease | It repeats a serial from the table's header, and the answer is encoded under that serial | A deadline in shared memory would have one process read another's clock |

## What I got wrong
- **A hold's end is fixed when the ticket is first seen stale.** My first sketch used the guard's latest
  lease. But a guard whose effect ignores its abort goes on renewing until it is killed, so that receipt
  would have waited about 8 s.
- **A repeated revoke must list its cell** even if it need not change it. Otherwise its receipt completes
  while an effect from before the first revoke is still open.
- **An idle guard slept for 500 ms whatever its lease.** An effect that began during that sleep, with just
  enough lease left, was aborted up to 400 ms late, and an abort that takes 300 ms then lost to the timer.
  The cut-off test missed it, as its effect was open from the start. It was found twice at once, by reading
  and by the simulator, and fixed in da25c6b.
- **A slot put back from an older copy hid an open effect**, since every word in it was sound. The simulator
  found it. The slot now counts the effects that it has shown (4f169dc).
- **Patience with a silent node doubled at each move**, meant for slow networks. With two of three nodes
  deaf, 1 s and then 2 s used up the lease. It now doubles only after every node has been tried.

## A target that is missed
The first guard in an empty JVM adds 11 MB of private memory, against a target of 2 MB, while a second adds
0.1 MB. So the cost is what the JVM loads and generates once. An AOT cache takes off only 2 MB.

Of the 11 MB, 9.3 come with the JVM's first foreign call, here `clock_gettime`; all the rest of the guard adds 1.6 MB.
I expected classes and metaspace to be most of that, as about 900 classes load. They are about 2 MB. The largest part is
scratch: linking a call generates bytecode, which makes the JDK's `StackMapGenerator.processBlock` hot, and compiling that
one method takes 6.6 MB of arena (`-XX:CompileCommand=memstat`), which `malloc` then keeps.

| tried, one run each | adds |
| --- | --- |
| nothing | 10.9 MB |
| no specialised bindings (`DowncallLinker.USE_SPEC=false`) | 11.3 MB |
| that method excluded from compilation | 6.1 MB |
| `-XX:TrimNativeHeapInterval=1000` | 5.6 MB |
| the interpreter alone | 4.4 MB |

The guard could call `malloc_trim` itself. It does not: that locks the allocator of a process that is not ours, exists only
in glibc, and would still miss the target. Only JNI would meet it, at the price of native code in the jar.
The guard has since moved to a JNI binding, for [another reason](java-17.md).
