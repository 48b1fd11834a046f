# The integrations' shape, and what the storm found

## Who checks
The obvious design has authors call `guard.run` around each library call. That is wrong for a database, where the
server must hold the deadline, and for a socket, where the effect outlives the call, and nothing would tell them.
So data travels as `Ticketed<T>` and each destination checks in its own way. The example pipeline has no check in it.

A batch shares one permit, and is repeated without the rows that a revoke hit. Otherwise one patient's revoke would
fail 499 other jobs.

## Purging without a cursor
Following the log's revokes by position would touch only the affected rows. It was weighed on paper and dropped: it
needs an API token and patient identifiers in every component, and a durable cursor. A sweep needs only the guard,
and downtime is no special case. It costs a scan of the store, which will matter at a billion rows. A write permitted
just before a revoke can commit behind a sweep's snapshot, so the purger sweeps again once the bound has passed.

## The 5% aim
It is still missed for the queue. Whole runs in turn varied from 58% to 193% on a busy machine, and timed the joining of
the group, which flattered the guard. Now both consumers stay open and take ten turns each, and three runs agree within 4 points on the queue.

| with ÷ without, three runs each, in turn | first release | now |
| --- | --- | --- |
| JSON jobs, a permit a batch | 94, 94, 95% | 95, 94, 92% |
| JSON jobs, a permit a job | 78, 80, 81% | 89, 88, 88% |
| idle jobs, a permit a batch | 66, 62, 63% | 62, 64, 63% |
| idle jobs, a permit a job | 38, 37, 40% | 48, 52, 50% |

Half of a job's own permit was arming and disarming the kernel timer. `Series` opens the next permit before it closes the
last, so the timer stays set. Sharing one permit between quick jobs would save more, but was rejected on paper: one patient's
revoke would then abort another's job, and a frozen worker would hold receipts for jobs that it had not begun.

For batches I expected a gain from parsing tickets straight from bytes and copying fewer lists, and measured none. The profile
is flat: about 0.1 µs to parse, 0.06 to 0.07 µs each to screen, remove repeats and open the permit, and the rest in small
pieces. Reaching 5% would take a shorter ticket, or one that is not screened before its check.

## Five storms
All were 2 million messages on a machine that was busy with other work.

| run | result | cause |
| --- | --- | --- |
| 1 | The client gave up on revokes, and nothing was judged | A cut-off host leaves thousands of calls open. A change of leader then resent them all at once, blocking the client's loop for 6 s. The client now paces them. |
| 2 | The same, at a load average of 240 | Not isolated. The run now counts such a call as a failure and judges the rest. |
| 3 | No violation, but a median of 2.2 s to the receipt | The run could not say where the time went, so the receipts' own times were added. |
| 4 | No violation; median 16.9 s at the caller, but 50 ms from acceptance to completion | The delay was between client and API, where HTTP/2 does work for every open stream on a connection. |
| 5 | No violation; median 73 ms | Connections are now limited to 1,024 streams. |

A busy machine was the tempting explanation each time, and twice there was a real fault behind it. The cause of
run 4 is inferred from the change that ended it, and from one run after that change.

A build from about the time of that change also failed on a quiet 8-core machine: a revoke sent 36 s in was not accepted
within 30 s, while all three nodes said they were healthy. That fits run 4, but it has not been reproduced. On 9 cores of the busy
machine, the commit before the change passed once (median 87 ms), and two later builds passed (58 and 42 ms). So the old code
does not always collapse, and passing runs are weak evidence that the limit on streams is the cure.

It was not. With the limit in place, a second run on an 8-core VM failed too: accepts took 9.2 s at the median, and the client
gave up on 4,845 revokes. No deadline was broken. The cause was [too little CPU for code that was not compiled yet](starved-nodes.md).

With the log's use of scarce CPU mended, three runs on 8 cores and one on 6 passed. The example's own side was the other
suspect. Of 810 CPU seconds sampled in the 6-core run, the JVM with the log, the agents and the driver took 288, PostgreSQL 164,
the eight workers 242 (79 of them compiling) and Kafka 65. No thread of theirs stood out as spinning, so the workload was left
as it was.

## A fair control
A pipeline with no defence at all would bring deleted data back trivially. The control in the late-import run has
deletion markers, and is first shown to reject the import while they exist.
