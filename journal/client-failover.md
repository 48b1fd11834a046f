# How the client fails over

A killed, paused or silently cut-off node may stall accepts for under 1 s, and an election takes about
half of that. A paused node closes no socket, so the client has to notice by itself. All figures here
come from one 32-core machine that other jobs were overloading (load average 45 to 290), so only large
differences mean anything.

## Probes, not timeouts

Two ways were turned down on paper. A timeout on each request cannot tell a dead node from a receipt
that rightly waits 4.4 s for a silent host. Hedging after 150 ms doubles the load exactly when the log is
slow. So the client asks each node's `/readyz` every 50 ms or so while its open calls make no progress, and moves calls
when their node has been silent for 250 ms, loses touch or is deposed. The same probe finds the new
leader and keeps the connections warm.

## The first version collapsed

It (c2703b7, replaced in f652624) re-sent every open call at once, and ignored answers to earlier
attempts. It passed its tests, which never had more than a few hundred calls moving. In a fault drill
the nodes answered 150,000 requests with 200 for 15,304 revokes, and the client saw 575 accepted and
never recovered. Once its event loop was 250 ms behind, its own probes looked unanswered, so it moved
everything again, and fell further behind.

The client now has four rules, and `ClientTest` holds it to them:
- Its own thread's lateness is not counted as a node's silence.
- An answer counts, whichever attempt it belongs to.
- A call is never out twice at one node.
- At most 512 requests are unanswered at a node, oldest first, and 64 are sent between reads.

With these the same drill accepted all 15,304, though with a median of 11 to 32 s at load averages of
150 to 270. A profile showed the client's thread getting 11% of a core, and that run was not repeated on
a quiet machine for this page.

## One connection was the wrong guess

The first server allowed 100,000 streams on a connection, so that one connection could hold every wait.
When such a connection broke, each failed write visited every open stream. One event loop used 330 s of
processor time that way, and the node could not shut down. A connection now carries 1,024 streams, and
the client opens more ahead of need (16c17a8). With 10,000 waits open it used 11 connections, and client
and node closed in 271 ms.

The same commit flushes once for each turn of the event loop, where every HTTP/2 frame had its own TLS
record and system call. That was not measured by itself, and it needs two of Vert.x's internal classes.

## The follower was cold

The slowest request to be accepted, at 500 revokes a second with three node processes on 9 cores:

| case | slowest accept |
| --- | --- |
| leader paused; the next leader has served revokes before | 0.96, 0.51 and 0.60 s |
| leader killed; the same | 0.62 s |
| leader paused; the next leader has never served one | 2.0, 2.4, 2.8 and 3.2 s |
| the same, 5 s after each node began to rehearse | 1.2, 1.4 and 1.8 s |
| the same, with no pause for the rehearsal | 2.3 s |

The 2.2 s stalls first looked like the node's 2 s time limit on a forwarded call. A timeline of accepts
showed otherwise: only the first failover was slow. Clients keep to the leader, so a follower loads and
interprets the revoke path for the first time with a backlog waiting. Each node now sends itself 300
lookups and 300 refused revokes when it starts. In the table it sent ten pairs at a time, which competed
with real traffic just after a start, so it now sends one.

That is not a whole cure. The rehearsal does not reach the code that only a leader runs, the pause in
the fourth row also let start-up finish, and a cold failover has not been under 1 s every time.

## Where a cold failover's time goes

`FailoverIT` loses the leader 3 s after a cold start, at 500 revokes a second, with three nodes and the client on the same cores.
Its slowest accept had reached 1.39 s. These runs of it with a paused leader, on a busy EPYC, are in milliseconds.

| cores | runs | a new leader, after the fault | longest time with no accept | slowest accept |
| --- | --- | --- | --- | --- |
| 8 | 4 | 458 to 486 | 515 to 605 | 580 to 731 |
| 6 | 5 | 463 to 494 | 494 to 645 | 610 to 1,003 |
| 5 | 2 | 528, 577 | 671, 779 | 1,089, 1,371 |
| 4 | 4 | 468 to 546 | 702 to 1,213 | 1,238 to 1,660 |

The election hardly varies, and 400 ms of it is the timeout. No handshake is on the path, and no run had a second election. What varies is CPU: the four
JVMs used 14 core-seconds in the test's 3 s, a third of that in their compilers. On four cores the slowest revoke was usually one that had
been waiting for 200 to 500 ms before the fault.

| guess | slowest accept on 6 cores, five runs each, in turn | |
| --- | --- | --- |
| none | 610 to 1,003 | |
| The rehearsal is still running, and competes | 611 to 1,042 without it | No difference |
| The backlog is handled twice, as the client first moves it to a follower | 629 to 1,030 when it waits for the new leader | No difference |

So neither was changed. A shorter timeout was not tried, as it would buy 100 ms with elections under load. The test now holds the
target's own measure, the time with no accept, to 1 s, and still holds the slowest accept to 2 s. On four cores it can fail.
