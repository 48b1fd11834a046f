# K11, partly fixed: a mass of end dates pauses work, and lookups lag behind hosts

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
