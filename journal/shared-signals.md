# Shared Signals for outside parties

## The problem

A breached vendor, or a partner with copies, has no guard and no token for the API. In a trial of release 0.5.0, telling
it took a hand-written follower, whose events no real receiver had checked.

## Where events wait

| Option | Verdict |
| --- | --- |
| A durable queue for each receiver | A second copy of patients' names on disk, with its own limit, erasure and repair. A dead receiver fills it. |
| One reader of the whole stream, which deals events out | The slowest receiver holds the one cursor, or the queue comes back. The transmitter would also have to work out which apps a whole patient's revoke touched. |
| Acknowledgements in the log | Any process could take over, but it is a new entry, and outsiders would drive writes. |
| **A reader and a cursor for each receiver** | Chosen. The log filters by app and is the queue. The process holds under 1,000 events for each, and none on disk. |

The price is one waiting call at the log for each receiver, and that there is one process, with no standby.

## Which event is a hold

CAEP 1.0 has nothing that suspends. `session-revoked` would look like a revoke. RISC's `account-disabled` and
`account-enabled` do not nest, and holds do: one lift would enable a patient whom another hold still covers. Holds, lifts
and gaps therefore have types of their own, which a stock receiver ignores. A restore ends every grant, but is no
`session-revoked` either, since a party deletes on that event and no patient asked for it.

`scope` is a further member of the complex subject, and is not declared critical. A receiver must discard an event with a
critical member that it does not know, so a stock one would end nothing. As it is, it ends too many sessions.

## Order against speed

One push at a time is 20 events a second at 50 ms, and a poll's `sets` is an object with no order. Revokes commute with
one another, as do holds and lifts, so a run of one kind goes out together, and the next kind waits. A revoke that bars
goes alone, since a later one can close it. A stream that alternates kinds still takes a round trip for each event.

## A refusal

RFC 8935 says not to send again after an error that will not pass, but its codes do not say which will: `invalid_key` and
`invalid_audience` are usually someone's configuration. Dropping loses a revoke in silence, so nothing is dropped. A
receiver that refuses unknown types would then never get past a hold, and `only_revokes` is the admin's way out.
Only 202 acknowledges, because a proxy's page for signing in is a 200.

## Smaller choices

- The default start is the beginning, and `now` is refused. With `now`, a lost directory would skip events unseen.
- Streams are the admin's. A receiver that could create one could name any address to be called.
- `jti` is the receiver's name, the cluster and the receipt, so it survives a restart and a lost directory. `iat` is renewed
  after a minute, since receivers refuse old tokens.
- A receiver's error text is not logged, only its code. It may quote the patient.
- The cursor to go on from after a 410 is read from the error's text. `SignalsIT` fails if that wording changes.

## What was checked

The texts of Shared Signals 1.0, CAEP 1.0 and the Interoperability Profile were read from the working group's repository.
RFC 8935 and RFC 8936 were at hand only in excerpts.

The receiver library easyssf (a828038, just after 0.7.0) was run once by hand against a cluster of three nodes, by push
and by long poll, with its default checks. No package of it could be had, so no test repeats this. It discovered the
transmitter, read its stream and status, matched a verification's state, and accepted a hold, a lift and two revokes by
each method. Its handler of sessions matched the revoked patient, and did nothing for the hold. **For a whole app's revoke
it had no user, and matched no session.** The manual says so.

## Dead receivers were not free

The first build offered 16 events at each try, from virtual threads. With 127 dead push receivers that was 2,032
signatures and dials at a time, and the process had 2,096 threads. A failing receiver is now probed with one event, its
window doubles as it acknowledges, and the loops run on platform threads. The same run then had 786 threads.

The guess that this alone had made discovery miss easyssf's limit of 5 s was wrong: it missed it again. Both runs had
three cold log nodes, the transmitter and the receiver on two processors, just after a burst of 20,000 revokes for 254
receivers. In a third run, which started the transmitter on that backlog, it answered 12 probes in 0.1 to 0.9 s, while
its reads of the log ran into the client's 15 s and were repeated. Crowding is the likely cause, and is not proven.

With 254 of 256 receivers away and 20,000 events behind, the process held 127,008 events, in 201 MiB of live heap and
574 MiB resident at the peak.

## What is left

- Lag and throughput have not been timed on a quiet machine, with or without dead receivers.
- There are no metrics, so no alert for a receiver that is behind. A case does not show who has been told.
- A whole app's revoke could be sent as one event for each patient, from the list of the affected, for stock receivers.
- The key is replaced at once, with no time in which both are published.
- A restore is tested through the process. A recovery's gap is not, and neither is the black box's judge aware of signals.
