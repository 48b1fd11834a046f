# A value carries its own protection

## The problem

A consumer without a guard read a Kafka record after its receipt ([the bug](bugs/kafka-keeps-revoked-records.md)), and a
plain `GET` on Valkey did the same. Hooks for each client library cannot stop a reader that does not load them. If the
value is encrypted, a path that we know nothing of carries ciphertext.

## The cipher

The plan was to derive a key for each value by HKDF, and then to use AES-GCM. That would have been our own construction.
XAES-256-GCM is the same idea as a published specification, and Tink has it. Its 192-bit nonces can be random for any
number of values. Plain AES-GCM allows 2^32 values under a key, which is twelve hours at 100,000 records a second. The
tickets are associated data. Deriving the key from them would gain nothing, since whoever has the ring can read them.

Tink 1.24 is 2.98 MB, and asks for Protocol Buffers 4.33 and Gson. Our own build pins Protocol Buffers 3, and
applications have their own. Only Tink's files of keys need either library. So the ring is a text file of ours, and the
module has a relocated copy of just the cipher. Its jar is 87 KB, and brings no dependency. The price is that Tink's
clients for key services are not there: an application fetches the ring's text and passes it in.

The test vectors were made by a second implementation, of a few lines on Python's `cryptography`. Tink's Python package
could not be installed here, so it was not tried.

`CostBench` gives one thread's processor time on Java 25, with the guard's check. Each figure is the median of seven
rounds in one run, on a busy machine. A value with one ticket grows by 92 bytes.

| Value | Encrypt | Open |
| --- | --- | --- |
| 100 B | 2.5 µs | 1.0 µs |
| 1 kB | 3.0 µs | 1.4 µs |
| 16 kB | 7.8 µs | 4.1 µs |
| 1 MB | 203 µs | 226 µs |

The rate of an encrypted topic, the loss of compression and Java 17's times were not measured.

## The answers

A value is decrypted before its tickets are looked at. Checking first would be quicker for revoked values, but whoever
can write to the store could then have a live value dropped, by putting a revoked ticket on it. For the same reason a
value with an unknown key is never called revoked. A key's id is a digest of the key, so a damaged ring is refused, and
does not make every value look damaged.

## Kafka

These choices were made by reasoning and from the clients' source. The other options were not built.

- **Which topics are new.** Kafka refuses unknown topic settings. A setting on each producer lets producers disagree.
  Reading a topic's first record needs a right that producers should not have, and retention removes it. So the mark is
  an empty topic, which costs a partition and two rights. A producer reads the end offsets first and asks the controller
  second. Otherwise it could see another producer's first record and miss the mark that came before it.
- **One encrypted value for a record.** A second one for the headers would double the cost. But Kafka deserializes the
  key first, so the headers of the key's serializer stay plain. A record with a key and no value must stay null for
  compaction, so its encrypted value rides in a header.
- **No plain header of tickets.** With one, a consumer of 0.4.0 would run the job on ciphertext and commit it.
- **Opening in the deserializer.** Interceptors, tracers and Spring's `ErrorHandlingDeserializer` then see what they saw
  before. A record that cannot be opened now throws there, so Kafka's own position stays at it, and its partition is
  paused. Returning a marked record would lose the job to any interceptor that drops null values.
- **The default ring is in the host directory,** so trials and tests need no setting. That directory is in memory, so it
  holds only a link.

The black-box check times each record by finding its text in the broker's segments, so its two topics are listed in
`fenceline.plain.topics`. The pipeline's storms run encrypted.

Interceptors saw a revoked job as a null value. Dropping it before them would also hide it from `Skipped` and from the
commit. So an interceptor of ours stands first and takes it out, and it is put back after theirs have run.

## Destroying a key
The command has no guard and cannot reach the stores, so components count and the command judges their files. The first
version left revoked values out of the count. A tester, a model, showed that a consumer then waits at one for good, since
without the key nothing proves it revoked. So every value counts. A count made before the key
was [retired](bugs/late-writer-uses-destroyed-key.md) is refused.

## Valkey
The plan was a codec. But Lettuce gives a codec no key to bind the value to, and encodes on its own thread with no
deadline. So every call is a Lua script, which compares the server's clock with the deadline, and each client needs an
adapter of one method. The first version let a revoke interrupt the call, which would have failed the rest of a batch.
The tests passed on Redis 7.0 and on Valkey. No rate was measured.

## What is left
Receipts do not name unprotected topics. There is no Spring cache on Valkey, no S3 export and no JPA type. Python and the
sidecar cannot open values.

## A column and a cache for Spring
`EncryptedText` is encrypted in Hibernate's event before the insert, and not in the setter, since a generated id is not
known earlier. Its context has a name from an annotation. The table's or the class's name would need none, but a rename
would then make every value look damaged. An update encrypts unchanged values again, since Hibernate writes every column,
and would otherwise bring back a purged value or a retired key.

A JPA converter failed, because Hibernate 6.6 calls a contributor twice and refuses the second registration. A getter that
was refused while Jackson wrote the body gave a bare 500, so the response now answers with the refusal.

The cache stores what a local entry has, including which tickets a hit passes on. It refuses a `GuardedEntity`, whose tickets
are not serialized.
