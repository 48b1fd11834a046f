# The Spring Boot starter

## The problem

Written the way a Spring user writes, the first release let data out after the receipt. `guard.run` around `em.persist`
in a `@Transactional` method committed 7.8 s after `last_stale`, because Hibernate sends the row at the commit. A revoke
during a loop committed 16 rows, because Spring commits after a checked exception. A `StreamingResponseBody` left rows
in the send queue for 8 s. A listener that rethrew "lease expired" lost its job to the default error handler. In each
case the effect belongs to the framework, and happens after the user's lambda has returned.

## The choice: tickets belong to a unit of work

A request, a listener's call or a task gathers the tickets of all that it touches. It holds nothing open, so no receipt
waits for it. The sinks (commit, send, socket) check its tickets when something is to land. The other designs were
rejected by argument, and not built:

| design | why not |
| --- | --- |
| An annotation that wraps a method in `guard.run` | Code without it is unsafe, and the commit and the last bytes still come after the method |
| A permit held open for the whole request | Every receipt would wait for the slowest request that had read that patient |
| Rows inherit every ticket that the work has seen | In a batch, one patient's revoke would delete other patients' rows. The write fails until it names its tickets. |

## Responses

Tomcat writes its buffers, and renders error pages, after the last filter, so a valve ends the response. Nobody can tell
which buffered bytes came under which ticket, so each ticket covers the socket from before the next write until Tomcat
has been flushed and the peer has acknowledged. `Work.begin` gives a bulk export parts that are released one by one.

The valve was first on Tomcat's engine. That was wrong: when the application's error page was refused, the host's
`ErrorReportValve` answered by itself, straight to the connector. A test expected 403 and got 500. Moving the valve to the
host, inside that one, was not enough: after `sendError`, Tomcat still sent the status and the application's headers by
itself. `sendError` now counts as a write, and a refusal replaces an unsent response at once.

## What the tests found

| guess | what happened | now |
| --- | --- | --- |
| A refusal is always among an exception's causes | Hibernate 7's `find` swallows it and returns null, and Spring throws `UnexpectedRollbackException` with no cause. Hibernate 6 does the like after a caught refusal. A request got 500, and a listener's job would have gone to the error handler. | The data source tells the work of each refusal |
| A failed send is harmless | In the storm, Spring's `LoggingProducerListener` printed the key and value of each revoked record | Its contents are switched off |

Reading the code for the example showed one more. A revoked row is hidden until it is purged, so `save` takes its id for
free and the insert fails on the key. A rebuilt summary would be lost whenever one of its inputs was revoked. A
transaction that has passed over a revoked row now deletes the row with the saved entity's id, if that row carries the
revoked ticket. Other transactions pay nothing. That code was deleted once the database itself freed a revoked row's
key.

## Listeners

Rethrowing a refusal gives it to the error handler, which discards the job after ten attempts. Replacing that handler
would take it from the application. So advice around the listener never lets a refusal out: it pauses the consumer at
the job and keeps polling, which keeps it in its group through an outage of twice `max.poll.interval.ms`. A batch that
is refused twice is halved, since in a storm a long batch might never get through whole.

## Calls to other services

The guard holds plain I/O only inside an effect, and a request is not one, so a handler that posted what it had read was
held by nothing. Spring's HTTP clients now run each call as an effect. That holds a socket only if the calling thread
writes to it, which the JDK's client does not, so the starter brings Apache's and refuses the others at the call. An
interceptor makes Spring keep a request's body in memory.

## Dead letters

Spring delivers a job again for as long as its recoverer fails. A record with no ticket could not be sent to a
dead-letter topic, so it blocked its partition for good. So did a damaged ticket, a revoked record that failed in its
deserializer and so never reached the advice, and every job under a hand-written recoverer that copied no headers.

| design | why not, or what it does |
| --- | --- |
| Recognise Spring's `kafka_dlt-original-*` headers, and let such a record through | It misses hand-written recoverers, and copies data that may be revoked |
| Skip a record with no ticket when it comes a second time | The dead-letter topic never hears of it, and a handler that stops its container on purpose is overruled |
| Chosen: run the error handler as work under the failed job's tickets, and send what can never be permitted without its data | Any recoverer inherits the tickets. The letter says where the job is, and why it is empty |

Only the last was built. Its test found that a hand-written recoverer sends an unreadable record's key with a null
value, which passed as a deletion marker. Retry topics replace the error handler after the container's factory has
returned it, so handlers are wrapped again just before the containers start.

## Sessions

An attribute with over 1,024 tickets was removed in silence, to stay below a response's limit. It is now kept, and
getting it fails with its name once it has more than a response may depend on.

## Flyway

With `spring.flyway.user`, Boot copies the pool's address by looking at the data source's class, which the guarded
wrapper hid. The bean is now a proxy of the pool's own class. The callback that begins a migration was first a plain
class, which failed under Boot 4 with `AbstractMethodError`: Flyway 12 changed the interface's erased signatures.

## The write gate

| output | how it passes | what else was considered |
| --- | --- | --- |
| Tomcat's sockets | Declared by Tomcat's package, since each response holds its own socket | Exempting only the response's calls would refuse what Tomcat writes by itself: the last chunk, 400 and 100 answers, and TLS. The declaration would also free WebSockets, so upgrades are refused |
| Kafka's producers | Made in a scope that marks their sockets | Declaring Kafka's package would free hand-made producers too |
| Kafka's consumers and admin clients | The guard knows them by their stack, as they send no records | `KafkaAdmin` has final methods, so a proxy would break it |
| Spooled uploads | Declared by file name | Declaring the upload classes would also free `transferTo` |

`GateIT` runs a service with Logback, JFR, Flyway, Kafka, PostgreSQL, an access log and uploads. Observing, it asked
for exactly the two destinations that the test had planted: a liveness file and a monitor's address.

## What it costs

`RatesBench` runs one service with the starter and without, in turns, under Boot 4 with PostgreSQL 15 and one broker on
loopback. Each figure is the median of three turns after two to warm up, and the first column has one for each version's
run. The 32 cores were shared, with a load average over 100, and turns varied by up to a third, or twofold for the
listener with no starter. So only the ratios mean much.

| a second | no starter | 0.2.0 | now |
| --- | --- | --- | --- |
| JPA reads of 1 row, from 4 clients | 4,370 to 4,510 | 3,040 | 2,020 |
| JPA reads of 20 rows of 2 grants | 4,110 to 4,790 | 2,740 | 1,390 |
| Jobs of one listener that saves and sends | 1,230 to 1,560 | 310 | 210 |

Exact answers made the starter dearer. In a profile of the reads, 90% of the time in system calls was round trips to the
database, and no method of the starter's own took over 5% of the processor's time. A result with several grants also has
its plan fetched, and parsing that took 14%, nearly half of it to build an XML parser. Parsers are now reused, which took
a small plan from 25 to 10 microseconds alone. The change in the whole rate was too small to tell from the noise.

`KafkaTemplate.send` waits for the broker, since its permit must stay open until the record cannot land any more. With
the topic listed as unguarded, the listener did 310 jobs a second against 210, so the wait is about a third of a job.
Returning early was not built. A job must still wait for its sends before it counts as done, or a lapsed lease would lose
them, so only a batch listener would gain. Such a listener makes one round trip for each record, where
`GuardedProducer.sendAll` makes one for the batch.
