# What follows HAPI's commit

## The problem
The log and HAPI's database do not commit together. A server that stopped after its commit left a Consent without its grant. A commit that failed after
the log had accepted a revoke left an active Consent without one, and cost its tickets. Only the database knows which way a commit went.

## Where to keep what is owed
| option | |
| --- | --- |
| In memory | The first fix. It dies with the server. |
| A note in the log, settled by reading the Consent | A version that is missing may be rolled back or still committing, and records cannot be listed. |
| A `Basic` resource, through `DaoRegistry` | Any client that may create one could forge a grant. Each would stay in the history, and some servers have no such type. |
| **A table of our own, written in the Consent's transaction** | Chosen. An entry exists if and only if the write committed. It needs a right to create the table. |

Only the first and the last were built. Texts are cut into parts of 4,000 characters, since HAPI's databases share no type for longer ones.

A program of 0.3.0 gives the interceptor no database. It finds HAPI's in the first transaction that it sees, and makes the table on a thread of its own,
since requests that waited for a second connection could hold the whole pool.

## Without the table
Such a program first went on without an outbox if the table could not be made, or was not ready in 5 s. That brought back all three faults that the outbox
is for, and a busy pool at start-up was enough.

| option | |
| --- | --- |
| Go on, and log a warning | Built first. A failed commit costs valid tickets, and the caller cannot tell. |
| Refuse permits, and take withdrawals in the old way | Two of the three faults come from withdrawals. |
| **Answer every write of a Consent with 503 and the remedy** | Chosen. A withdrawal waits, as it does when the log is out of reach. Other resources are not affected. |

Each write tries to make the table again, so no restart is needed after the remedy.

The old path remains on a plain server, and on a log that takes no hold. Nothing new was built for those. A plain server has no transaction to ask about, and no
store for what it owes. Without holds, the only other order is the one that was built and rejected below. Refusing there would refuse every withdrawal for as
long as an upgrade takes. `HapiWithoutHoldsIT` and `HapiServerIT` have the expected failures.

## When to revoke
The outbox was first built with every revoke after the commit. That passed all 64 cases on JPA storage, among them five kinds of withdrawal whose commit
fails, each of which kept its tickets. It was rejected all the same, because it breaks the promise that a stored withdrawal never leaves its grant live.

- A server that stopped after its commit left the grant live until some server ran again, without a limit.
- Meanwhile a read showed the Consent as withdrawn.
- HAPI calls no storage hook for a deletion or a conditional creation that it finds done. A caller's retry then gets 200 while the grant is live. A hook on
  the REST server's answers closed that, but not for a program of 0.3.0 or a caller in Java.

So something must stop access before the commit. That is now [a hold](doubts-become-holds.md), and is the revoke itself only where nothing can be held.

## Taking a failed write back
A failed write stays on the patient's record as provisional, which keeps the stored Consent from giving its grant. The server now takes it off again.
A commit that is reported as failed may have landed, or may yet, so the server first inserts the entry's key once more. The database makes that wait for
the first transaction, and refuses it if that committed. Each Consent is taken off only if the record still holds exactly what the failed write put there, and
[is tried again](bugs/retraction-is-dropped.md) while a later write hides it. The record [keeps the ends that others had set](bugs/failed-write-drops-portals-end.md).

## Cost
One insert and one delete for each transaction with Consents, one query a second for each server, and two threads. Their time was not measured.
