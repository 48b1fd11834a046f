# Reads without log entries

## The problem
Every lookup, listing and preview was a log entry, and every audit read put a marker there. Each cost every node a sync, and lookups
left patients' ids in the log for no reason. It was the simplest way to be linearizable.

## Options
| option | |
| --- | --- |
| A leader's lease | Not built. It rests on clocks and on no long pause, and nothing else in the log does |
| A round of term checks between the cores | Not built. The simulator could run it, but it is consensus logic of our own, with its own rules for a change of members, and each answer would wait for a follower's busy core thread |
| Followers answer lookups after a read index | Not built. Clients keep to the leader, and a second place would need its own admission |
| **The library's ReadIndex at the leader** | Built. It counts heartbeat answers, which pass the same start gate as entries |

A read passes the leader's intake as before, since it still costs the core thread time. It then waits for a round that began after it came.
One round is out at a time. The library calls back once the state machine has been given the commit index, and the answer is queued on the
core's thread behind those entries. Audit reads get the leader's index and event number in this way, and wait until their own node holds them.

That wait for the commit index is needed, and not only the majority's word: a follower can apply an entry, and show its receipt, before the leader's core has applied it.

A leader whose rows are still an earlier release's writes one empty entry first, since only an entry upgrades them. Reads in older logs replay as nothing.

## What changed for callers
A lookup that is sent without waiting for an earlier revoke's acceptance can now overtake it. Calls on a stream were always documented as unordered.

## What went wrong
**Pending receipts were never linearizable.** The outside check saw a batch reported complete, and one of its receipts served as pending by another node 600 ms later.
A pending receipt was checked against the leader's ledger, with no majority's word and no wait for the commit index. The barrier that followed only held back a reply that was already made.
Now whatever is not complete is read again after the barrier. Looking for the same mistake elsewhere found it in repeated batches and groups, and in the roll call on a receipt's page.

## Not known
What a lookup's latency gained. On one machine a round of heartbeats replaces a sync; no run compared them.

## A minority confirmed reads
With scripted peers, where one follower of five consented and three refused, 26 of 123,094 reads were confirmed. The library gives all of a read's heartbeats one callback. Each answer is stored in its one
field and counted in a second step, on a thread for each follower, so a refusal could be counted as the consent that had overwritten it.

| option | |
| --- | --- |
| Hand refusals to the library as errors | Not built. Routine heartbeats look the same, and the leader learns of a later term from theirs |
| Count the answers ourselves | Not built, for the reason above: it is consensus logic of our own |
| **One thread for all heartbeats' answers** | 0 of 235,357 in the same trial. Answers to entries stay on the network threads, so commits do not pass it |

Reading that code showed a second way. The library takes the quorum of the new members alone, and always counts the leader. A leader of four that is removing itself is thus confirmed by one
follower, while the other two can elect. Such a leader now refuses reads. Every other change of one member leaves the two majorities overlapping.

`LibraryContractTest` pins this and the other private behaviour that we rely on. A fork with explicit calls would be plainer, but is a library of our own to keep.
