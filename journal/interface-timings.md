# Timing the interfaces of 0.2.0

## The problem
Most of them had been tested for what they allow, and not for what they cost. The aim was to find a cost that grows with the wrong thing.

## Method
`SinksBench` (host/guard/tests), `StarterBench` (integrations/spring/tests), `Throughput` (examples/pipeline) and `verification/bench/commands.py`.
The OAuth row is from a throwaway loop in `OAuthIT`. **Each is one run on a shared 32-core machine with a load average of 50 to 110,** so only
large ratios mean anything. † is from the journal entry named. Commands include about 0.8 s for the JVM's start.

| interface | small | large |
| --- | --- | --- |
| `GuardedFile`, 100 B and 1 MiB to `/dev/null`; plain in brackets | 3.5 µs (0.5) | 26 µs (22) |
| Intercepted buffer | 3.3 µs (0.06) | 26 µs (23) |
| Intercepted gzip | 5.6 µs (0.6) | 23 ms (23) |
| Longs to an object stream | 3.7 µs (0.14) | 7.1 ms (1.0) |
| `GuardedSocketStream`, before the change below | 23 µs (1.4) | 0.51 ms (0.52) |
| Intercepted socket, before the change below | 21 µs (1.3) | 0.41 ms (0.43) |
| `HttpClient` | 2.0 ms (2.3) | 3.2 ms (2.0) |
| A task for an executor; a child process | 97 µs (57); 8.4 ms (3.3) | |
| The first `Guard.open` † [plain-io](plain-io.md) | 0.5 to 0.7 s | |
| `GuardedTable`, 1 and 500 rows a commit | 44 to 59% of plain | 67 to 79% |
| Starter with JDBC; with JPA; `@Cacheable`: one row over HTTP, barely warm | 7.9; 9.4; 4.5 ms, and 8.6 with no data | |
| Starter, JPA to JSON: 1 and 4,000 rows, each with its own grant | 7.0 ms | 102 ms; 75 with one grant |
| Kafka, a permit a job | see [guard-cost](guard-cost.md) | |
| OAuth, 1 and 20 scopes: login; refresh; a read with the token | 263; 29; 15 ms | 564; 120; 11 ms |
| Bulk files, 10 and 50,000 rows: grant; dry run; revoke | 1.2; 1.3; 1.4 s | 2.3; 2.5; 3.1 s |
| Bundles, the same: make; verify | 1.5; 0.8 s | 2.6; 1.7 s |
| FHIR import, the same: grant; again; withdraw; again | 1.2; 1.0; 1.3; 1.3 s | 9.3; 5.4; 17; **29 s** |
| A patient's grants, 10 and 1,000 | 0.8 s | 0.8 s |
| Backfill † [fhir-consent](fhir-consent.md) | not measured | 25 s for a million rows |
| Python `write`, 100 B and 1 MiB | **15 ms**, now 1.5 | 20 ms, now 1.6 |
| Python `export`, 1 kB and 100 MB | 8 ms | 2.8 s |

A response under 10,000 distinct tickets fails with the stated limit of 4,096. Kafka's sends and Python's commits were not timed.

## Three costs that were removed

| cost | cause | change | before | after |
| --- | --- | --- | --- | --- |
| Each guarded Spring response, with 4,000 sockets open | `TcpSocket.find` listed and asked every descriptor | It first tries the number under which that connection was last found | 5.7 to 7.7 ms of CPU; 0.13 ms with 50 open | 8 to 10 µs once warm |
| Each Python `write` | The sidecar read `/proc/net/tcp` to learn which socket had called | Once for each connection. That the process holds the socket is still checked each time | 15 ms | 1.5 ms |
| A small socket write | About ten direct buffers were allocated for the arguments of system calls | One buffer for each thread | 21 to 23 µs | 13 to 14 µs, at a lower load, so part of that is noise |

The first was the worst, as it grew with the server's load and appeared in no benchmark with one client. A connection's first request still searches.

## Left
A repeated withdrawal of Consents searches the history for each one, and is ten times slower than the same revokes from a file.
