# A whole service behind the sidecar

## The problem
A Node service kept a fifth of its rate behind the proxy, which also refused every write. Go made 900 guarded writes a second, and a
sidecar held 700 MB. `integrations/sidecar/bench` measures all three, with a different one of 10,000 tickets for each record.

## Reads
A request crossed threads at least eight times: to a handler, through the JDK's HTTP client and back, and to the event loop for each of
three writes. It then slept until the reader had acknowledged. nginx makes two reads and two writes on one thread, and that is the roofline.
The guard adds about a dozen short system calls.

The service's connection is now on the reader's own event loop. An answer that has come whole is checked and sent there in one write, and
the sink closes its permit later. Whatever could wait goes to a thread as before: a stream, a connection's first answer, a reader that is
behind, and any ticket that is not plainly current. Both paths run the same code. The client lives in the export module, since that has the
renamed Netty whose loops it must share.

## Guarded writes
| Option | Verdict |
| --- | --- |
| Make the two HTTP calls cheaper | On paper. Each write also made a pipe, and had the sidecar search `/proc`. |
| Keep a permit for the next write | On paper. It gains nothing when each record has its own ticket. |
| Let the worker read the table itself | On paper. The rules would be written again in each language. |
| **Tie the worker once, and ask for each permit with a line on a pipe** | Built. The worker arms its kill signal only inside a write, so one that is frozen while idle survives. |

On four busy cores that gave 20,000 to 24,000 writes a second when the sidecar slept between lines, and 33,000 to 57,000 when it stayed
awake for 30 µs. The price is a core of the sidecar's for a worker that writes without pause. It stops spinning once lines are 120 µs apart.

## Memory
After the reads, the sidecar had 604 MiB with ZGC, 225 with G1 and 165 with the serial collector, in one run each. The last would stop for
a whole collection of a large export's million tickets, so it has G1.

## Measured
Each commit ran `integrations/sidecar/bench` three times, in turn, on twelve cores of a quiet 32-core machine whose other cores ran two more
benchmarks. The table has each run's last two rounds.

| | e7a649c2 | Now |
| --- | --- | --- |
| Reads a second on 32 connections | 6,900 to 13,100 | 19,800 to 22,600 |
| The same as a share of the Node service alone | 37 to 63% | 85 to 93% |
| Reads a second on one connection | about 1,050 | 2,600 to 2,800 |
| The sidecar's memory, against a target of 256 MB | 719 to 734 MiB | 228, 245 and 264 MiB |

That machine had neither nginx nor Go. On four busy cores, which the service, the reader and the proxy shared, the sidecar had 47 to 61% of
nginx's rate in eight of nine rounds, and so **misses** 70% where processors are the limit. There, one Go thread made 33,000 to 57,000 guarded writes
a second, each under the next of 10,000 tickets, against a target of 20,000.

## Writes through the proxy
Tickets must be known before the first byte goes on, so the caller names them. Having the service name them in a `100 Continue` would
send the head unchecked, and few frameworks can do it. Services have relied on the 405, so writes are off unless asked for. A write is
never sent twice, and once it has been sent, a refusal of the answer keeps the service's status, since a 503 would invite a second try.

## The gateway
Nimbus verifies a token off the event loop, and the result serves for a minute, so later requests take the quick path. Its tickets are checked
for every request and every write all the same. It was tested with tokens of Keycloak's form that the test signs, and not yet before HAPI with Keycloak itself.
