# Running on Java 17

## The problem
The customer's services run on Java 17, and nothing of ours loaded there. The syntax was about sixty lines. The real obstacle was the
foreign function API, final only from Java 22, through which the guard read `CLOCK_BOOTTIME`, set its timer and mapped its memory.

## The binding
One implementation for every Java, so that it is tuned and tested once, and no C of our own. One JVM each, on Java 17, best of eight passes,
on a busy machine. `System.nanoTime` took 25 ns there.

| library | first call | private memory | `clock_gettime` | `syscall(getppid)` |
| --- | --- | --- | --- | --- |
| JNA 5.19, direct mapping | 134 ms | 6.3 MB | 92 ns | 371 ns |
| JNR-FFI 2.3 | 194 ms | 9.3 MB | 32 ns | 330 ns |
| LWJGL 3.4 | 135 ms | 8.6 MB | 33 ns | 178 ns |
| **jffi 1.4**, the layer beneath JNR-FFI | 69 ms | 2.9 MB | 33 ns | 188 ns |

LWJGL also took 541 ms and 30 MB on Java 25, and warned of `Unsafe`. I expected to choose JNA, as the best known. jffi has a fast path for up
to six integer arguments, so only calls with five or more of their own take the slow one. `base/Libc` is the one class that names it.

The price: jffi unpacks a library into a directory that must be writable and allow execution. The foreign function API needed none.

## Memory without arenas
A closed `Arena` made a racing reader throw. A `ByteBuffer` over unmapped memory crashes the JVM instead. A lock or a count of readers would
put a shared write into every check. So closing maps anonymous zeroes over the range, which frees the file at once and reads as damage, and
the addresses are unmapped when the `Memory` is unreachable. A table's 8 GB of address space is covered by buffers of 1 GiB.

## Tests
The test kit embeds the log and the agent, which stay on 25. On 17 it starts them in a second JVM and steers it by lines of text, so the same
test classes run on both. Two tests need an agent on a pausable clock, and run only on 25. Running every class twice would not fit CI's time,
so the unit tests and eight classes on real servers do.

## What broke
- The socket watchdog's hand-made class path lacked the binding, and so did `sim/run`'s, which leaves out Maven's runtime scope. Neither shows in a compile.
