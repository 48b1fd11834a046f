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
revoked ticket. Other transactions pay nothing.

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

## What is slow

`KafkaTemplate.send` waits for the broker, since its permit must stay open until the record cannot land any more. A
batch listener that sends a record for each job therefore makes one round trip for each, where `GuardedProducer.sendAll`
makes one for the batch. That is why the Spring storm in the tests has far fewer messages than the plain pipeline's.
