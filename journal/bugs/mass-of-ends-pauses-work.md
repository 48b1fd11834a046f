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

The pauses are not fixed, and no change was tried. Hosts that knew each end beforehand would avoid both, but that is a
new format of their table.

## Test

`EndDatesTest.noLookupGivesATicketThatHostsHaveBeenToldHasEnded` failed before the fix.
`theRevokeOfAnotherAppDoesNotMakeAllTheRevokesOfAMass` is an expected failure.
