# A deadline for a Kafka send

## The problem
The producer checked a job and handed it to Kafka's client, and the docs said that Kafka cannot turn down a late write.
So a paused producer, a slow network or a stalled broker could copy revoked data into a topic minutes after the receipt.
That statement was wrong: it came from looking only at what a client can call back.

## The trial
One broker of Kafka 4.4 was stopped, a record was sent, and the broker was resumed 2.5 s later. Each option had a limit of
1 s and three tries. The topic was then read with no guard.

| option | record stored | seen by `read_committed` |
| --- | --- | --- |
| Nothing | 3 | 3 |
| `delivery.timeout.ms`, and closing the producer by force as an abort hook would | 3 | 3 |
| A transaction with `transaction.timeout.ms`, committed after the stall | 3 | 2 |
| **`message.timestamp.before.max.ms` on the topic** | 0 | 0 |

Nothing that the sender does recalls bytes in the broker's socket, and neither would the kernel timer. A transaction, which
was my first guess because it is the answer for PostgreSQL, fails twice: its records are in the log before the commit, and a
commit 1.5 s past the timeout went through. The topic's rule is the only check that the broker makes as it appends.

## Whose clock
The rule compares a record's timestamp with the broker's wall clock. A producer whose clock is 10 s ahead would get 11 s,
and safety may not depend on the hosts' wall clocks. So the timestamp is a reading of the brokers' own clock from before the
check. These sources were weighed on paper.

| source | verdict |
| --- | --- |
| The error for a refused record, which prints the range that the broker allows | Exact for each partition, but it means parsing prose, and each probe is a failed request in the broker's metrics |
| One reading, moved on by the producer's clock | With rates 10% off each way, it loses the whole second in five |
| **An empty record in a `LogAppendTime` topic, used for 200 ms** | Only documented behaviour. It costs a topic, five tiny records a second from a busy producer, and the assumption that brokers agree within 200 ms |

## What follows from it
- **A hiccup of over 1 s now fails a send,** where Kafka's client used to ride it out. The producer checks again and resends, so
  `send` had to wait for its answer; a future that nobody looked at would have lost the job. It resends the whole batch,
  since resending only the failures could put an older value of a key last.
- **The window is 1 s, and the permit 1.4 s.** A longer permit would not fit in what an election leaves of a lease.
- **An unconfigured topic is refused and not altered,** as the rule binds its other producers too. This breaks programs
  written for the first release, but the alternative was a default that breaks the promise.
- Kafka reports one late record as `InvalidTimestampException`, but several as it reports any invalid record. So the
  producer resends by the reading's age and not by the error's type.

## Read against Kafka 4.4.0
Maven had no source jars, so the client's and the storage layer's jars were decompiled with Vineflower.

| claim | where | finding |
| --- | --- | --- |
| The broker checks a timestamp as it appends | `UnifiedLog.append`, `LogValidator` | True: the clock is read under the log's lock. A segment may roll between the check and the write |
| A stored batch is not stored again | the same | The timestamp is checked before the search for a duplicate, so a late retry of a stored batch fails, and we send it again. The docs allow two copies |
| Several late records look like invalid ones | `Sender.failBatch` | True |
| Idempotence cannot be switched off silently | `ProducerConfig` | True, since we set it: `acks=1` or `retries=0` is an error |
| An interrupt fails a seek | both consumers | Only with `group.protocol=consumer`. There the code before 321c0ff lost jobs (`aRewindThatFailsLosesNoJob`) |
| A poll that has moved a position returns its records | both consumers, `FetchCollector` | True |
| `nextOffsets()` covers what was polled | `ConsumerRecords` | False behind an interceptor that uses the deprecated constructor: nothing was committed. The records' own offsets now count too |
| An empty record can be appended to the clock's topic | `LogValidator.validateKey` | False if the brokers compact by default. The topic now names its policy; no test covers that |

## Three brokers
One reading for the whole cluster assumed that brokers agree within 200 ms, and the docs said so. That was a caveat where
a design was needed: with a leader whose clock was 30 s behind, a freeze of 6 s stored a revoked job at T+6 s. Two more ways
were found with it: a topic made again without its rule inside the 30 s for which the rule was remembered, and an
interceptor that rebuilt the record, which Kafka's client then stamped afresh after a pause.

| problem | option | verdict |
| --- | --- | --- |
| wrong clocks | Take the slowest of all brokers' clocks | On paper: safe, but the others would refuse every record as 30 s old |
| | **A clock topic on each broker, read for the partition's leader** | Kept. A moved clock topic is deleted and made again |
| the client follows a partition by itself | `retries=0` | Not allowed with idempotence |
| | **Close the producer from the metadata listener, which runs on its I/O thread before the next send** | Kept. It costs a new connection at each move of a leader |
| interceptors | Refuse them | Tracing agents use them |
| | **Run them ourselves, before the check** | Kept |

Each broker's clock also measures the lease (`ReceiverClock`), which stops a send after a pause that the sender's clock missed.
`ThreeBrokersIT` has a test for each row, with libfaketime for the clocks.
