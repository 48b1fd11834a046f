# K11: a mass of end dates pauses work, and lookups lag behind hosts

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

Hosts refused a grant as revoked while a lookup still gave its ticket. The revoke of a whole app during a mass made
every receipt of that mass in one entry, which renewals queued behind.

## Cause

Hosts are told of a mass before its revokes are made. A whole app's revoke changes no cell, so it cannot follow an
announcement that has not been made good.

## Fix

A lookup of such a grant gives no ticket, and a list that has one gets 429. The lookup keeps the old epoch: with the
next one, a grant request could outlive a revoke that came in between.

The leader now keeps a whole app's revoke out of the log until the announced ends are revoked, batch by batch, so
renewals and other revokes pass it. It waited for those revokes before, too. One that is ordered in the moment before an
announcement commits still makes them in its own entry, but only those that were in flight.

The pause of a very large mass is left. One entry tells hosts of 65,000 ends, which is what one message of a feed holds,
and a lease must not be given before hosts know of every overdue end. So some size always outlasts a lease, unless
hosts know each end beforehand and trust their own wall clocks. Valid work is refused as lease expired, and none is lost.

## Test

In `EndDatesTest`, `noLookupGivesATicketThatHostsHaveBeenToldHasEnded` failed before the fix, and so did
`theRevokeOfAnAppDoesNotPutAllTheRevokesOfAMassInOneEntry`, with 15,002 revokes in one entry against 5,000.
`oneEntryTellsTheHostsOfAWholeMass` is an expected failure.

## Three million at once

I doubted that hosts had to know beforehand, and took the cost out of announcing instead. Each announced end was read and parsed
on the core's thread, and each 60,000 waited behind 5,000 whole revokes. Now another thread reads the coming minute's ends into
memory, an entry announces 180,000, and it makes only 300 revokes until all are announced. That also ends the search for
the next end, which took nearly half of the core at the peak. The ring of changes grows for a mass. Otherwise a host that lagged by 2
million changes would need a whole table, which cannot be sent until the last receipt.

Three nodes, two agents and two bystanders shared four cores. Each row is one run.

| 3 million ends | the machine's load average | work refused, s | without a lease, s |
| --- | --- | --- | --- |
| Release 0.4.0 | about 25 | 5.9 | 4.8 |
| In memory, as a `TreeSet`; a node's first mass | 117 | 0.5 | 0 |
| The same nodes' second mass | 155 | 0 | 0 |
| **As a tree of short lists;** a first mass, after a trickle of ends | 127 | 0 | 0 |

Walking the `TreeSet` was the largest part of the profile. The receipts of the second row took 34 s. The cost is still linear, at about a
core-second for 3 million on each node, so a large enough mass remains a limit. Lists on the hosts would make it constant, but need a new
link, state in agents, and an amendment at each extension. They were not built. Other receipts during a mass, a slow network and a large
fleet were not measured. `oneEntryTellsTheHostsOfAWholeMass` now passes.

## The expected failure

`EndDatesTest.aMassOfEndsCostsNoLeaseOnANodeThatTakesTwoSecondsForEachEntryOfEnds` shows what is left, on a clock that
the test moves. Its 400,000 ends need three entries, and no renewal counts until the last. No further fix was tried.

## Refusing a crowded second

A later reading proposed to refuse a grant whose second already has too many ends. That was not built. Consents that end on a date all end at midnight, and a connector cannot move that moment. It would
turn a pause of seconds into grants that are never made. It also needs a count for each second in the ledger, and a scan of the stored ends at the upgrade.
