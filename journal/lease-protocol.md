# Leases, reports and seals

## The problem
A receipt may say "this component has stopped" only if that is true and stays true, whichever node
says it and however late the saying commits. Field reports show three ways to get it wrong: a countdown
that restarts at each election, a deposed leader that still acts, and a reply that arrives after its
lease should have ended.

## Options for granting a lease
| option | why not, or why |
| --- | --- |
| The leader answers from memory under a leader lease | The leader's own lease adds to the bound, and a revoke can be on a majority before the commit index shows it |
| Read-index, then answer | A new leader knows nothing of when the old one last answered, so it must wait a whole lease: the restarted countdown |
| **A renewal is a log entry** | Costs one entry each 10 ms at most, whatever the fleet. Every replica sees every renewal in order with the revokes, so any of them can count |

These were weighed on paper; only the third was built.

## Choices that fell out while building it
- **One number.** The plan used the Raft index as the position. Guards would then be woken for renewals
  and seals, and a receipt would need a second id. A position that counts revokes alone serves as feed
  cursor, acknowledgement, lease condition and receipt id. The price: the feed may carry nothing but
  revokes, so a new grant of an already revoked patient cannot start its cell above zero. Its row keeps a
  `base` instead, and a ticket's stamp differs from the epoch that the API shows.
- **The node that feeds an agent answers its renewal** when it applies the entry. The first sketch had
  the leader answer through the follower, which needs a return path.
- **A report is a statement about now, not a list of events**: "through position p everyone has
  acknowledged, except these". Any one report is enough, so loss, repeats and elections need no handling
  beyond sending it again.
- **A report names the roster that it speaks for.** Without that, silence about a component that the agent
  has not heard of yet would read as an acknowledgement. The reverse case was found later, on paper: a
  follower can apply a departure before the leader does, so a report from a *newer* roster is dropped too.
- **The lease is also the backstop for a live host.** An open effect's deadline moves on only while its
  ticket is current, so the fence wait from the last renewal before a revoke ends everything on that host
  for that revoke, even if the agent keeps renewing. No receipt can stay open longer.
- **Acceptance time is when the leader orders the revoke,** not when it commits. The commit time is not in
  the entry and would need a second one to survive an election. The earlier moment makes the printed
  deadline stricter, and the argument holds from it because one thread stamps and proposes everything.
- **Eviction needs no compare-and-set.** The first sketch stored a renewal count per table, which would
  have been 16,000 row writes a second at 4,000 agents. It is enough that the leader has no renewal of that
  table in flight: a later one finds no table.

## The fence wait is 4.4 s, not 4.28 s
The plan's figure covers the lease on a slow holder and a fast grantor, with nothing left for the kernel
to deliver the kill. Counting the published bound (4.0 s) on a clock 10% fast gives 4.4 s, and at most
4.89 s on a slow one. That makes 3.5 s the longest lease that fits in 5 s.
