# The shape of the HTTP API

The figure that matters is the p99 from request to complete receipt, and a caller also wants to hear of
the acceptance at once. The measurements here come from one overloaded 32-core machine (load average 45
to 290), with three node processes, one agent and the client sharing 9 of its cores.

## One request, two lines

Polling adds its period to the latency, and a second request to wait adds a round trip and a second
request's work. So a revoke can be answered as JSON Lines: the acceptance, then the receipt. The Java client has since moved to [call streams](call-streams.md). A single
revoke never leaves its connection's event loop, except into the log. Batches, searches and full
receipts are parsed and written on small pools of their own.

## Vert.x or the JDK's client

The JDK's client would have spared users a dependency, and was expected to have a poor tail. Both fetched
a constant from the leader over HTTP/2, 667 times a second, in three alternating 7 s rounds
(`ApiBenchmark.overhead`). The processor time is the whole process's, with an agent's and the load
generator's.

| client | p50, ms | p99, ms | processor a call, µs |
| --- | --- | --- | --- |
| `FencelineClient` on Vert.x | 0.80, 0.71, 0.73 | 4.4, 4.9, 6.3 | 525, 435, 408 |
| JDK `HttpClient` | 1.05, 0.97, 1.02 | 5.3, 5.3, 5.4 | 765, 700, 648 |

The guess about the tail was not borne out: on this machine the scheduler sets it. Vert.x was chosen
before the measurement, and stays for its lower median and cost, and because failover needs to open,
count and drop connections by hand. The server uses Vert.x's core without its router, as a list of
endpoints with their roles and limits is shorter, and a test can compare it with the OpenAPI document.

## Batches

With six batches of 10,000 open, revokes of granted targets completed at 200,000 a second over 12 s from
a cold start, and at 260,000 to 300,000 in the last seconds. Bulk grants ran at 313,000 a second, short
of the million wanted; where that time goes was not profiled. Beside a bulk load, single revokes' p99
rose from 112 ms to 1.3 s, with the load average near 290. In that same run batch revokes fell to 2,000 a
second and the cluster lost its leader. It did not recur, and its cause was not established.

## Strict bodies

`{"patient": …}` revokes a whole patient and `{"app": …}` a whole app, so a misspelt, null or empty field
that was passed over would widen a revoke. The reader refuses all of those, and repeated fields, lone
surrogates and overlong UTF-8. Its fuzzer checks that whatever it accepts means the same to a strict
decoder and a tree parser. Jazzer ran that for 1.5 million inputs in 91 s and found nothing; a seeded
mutator runs it in every build.

## Admission

One limit for all requests would let waits for a dead host's receipts shut out new revokes. Each kind
has its own, and a revoke gives up its place when it is accepted. If there is no room to wait, the revoke
still stands and is answered as pending. The limits were reasoned from the storm's rate, and not tuned.

## Tokens

Tokens kept in the log could be listed, but the first would have to come from somewhere else, and issuing
would need a running cluster. A token is therefore a MAC over its name and roles, and only withdrawals
are replicated. A signature would keep the issuing key off the nodes, but nodes are trusted with more
than that already. A node that is out of touch may have missed a withdrawal, so it refuses to show even
complete receipts: that trades some reads during a split for never serving a withdrawn token.
