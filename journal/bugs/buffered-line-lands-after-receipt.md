# A kept line of a log landed after its receipt

## Who found it
A model tester, on real processes. The third case came from the test of the first.

## How it showed
A line was logged in Ann's unit of work, and was written 5 s after her complete receipt.

1. A `MemoryHandler` kept it, and a severe line of Bob's pushed it out.
2. It lay in a buffer of standard output: a buffered `System.out`, a `PrintWriter` over it, or single bytes with no line feed.
3. The line that pushed it out was itself withheld, or the pushing thread was exempt.

## Cause
A thread had one held line at a time, and judged every event inside it by that line's author. The exemption for Fenceline's own lines went by
the thread's stack, which says nothing of a queued event. Standard output needed only a check, so nothing flushed its buffers.

## Fix
Held lines nest, and a queued event is judged only by its own author. A write to one of the JDK's buffers over a standard stream is held like a
write to a file, with a line's permit, so the gate's usual flush covers it. No hook was added.

## Test
`HeldLinesIT` has all three. The tester's script showed the first two in 2 runs of 2, and the third failed here before its own fix.

## Cost
Under a ticket, each write to such a buffer is a system call. That was not timed.

## A lead that was not followed
By the tester's reading, a guard that closes does not wait for an appender that has taken no line in the last 200 ms. A short job's only line could then be withheld.
