# K23, mostly fixed: receipts did not name open work exactly

## Who found it
A reader of the journal and the manual of release 0.3.0, a model.

## How it showed
A host that is cut off before it reports names nobody, and the receipt looked as if no work had been open. A host that
is catching up names its open work in every receipt that waited for it.

## Cause
The list comes from a report that may never arrive. A packed feed does not say which revoke changed which cell.

## Fix
A readable receipt now says that work may have been open on a host whose lease expired. Nobody can know more of a host
that never reports.

An agent that cannot tell the revokes apart reports the cells of the stale tickets, and the leader names the work only
in the revokes that changed those. It reads each revoke once, as it seals it. Two other ways were weighed and not built.
Sending unsealed revokes in order does nothing for a restarted agent, and takes about four times the bytes in a mass of
ends. A search at each report could hold the log's thread for seconds in a bulk revoke.

A report has room for 4,096 cells. Work beyond that is still named in every receipt that waited for it, and so is work
on revokes that the leader no longer has in memory. Those receipts all still wait.

### Tried for the rest, and not kept
Room for one full guard, 20,480 cells, made a single component exact. It also made a report of 48,826 bytes, where
`frozenGuardsWithFullSlotsCostLittleAndKeepTheReportSmall` allows 16,384, and every feed is answered with a report. The
leader indexes the cells on the thread that renews leases. These are that thread's processor times for one seal, each the
best of five on a busy machine, with random cells.

| hosts that catch up | 4,096 cells each | 20,480 | 327,680 (20 full guards) |
| --- | --- | --- | --- |
| 1 | 2 ms | 4 ms | 59 ms |
| 20 | 12 ms | 89 ms | 1,392 ms |
| 200 | 128 ms | 794 ms | not run |

So any room that is large enough to be exact lets a fleet's return from an outage cost it its leases again.

A report cannot stop short of the cells that do not fit, as it does for other work. After a catch-up all the work starts
at the same revoke, which could then never be sealed. Sending the cells in turns needs the leader to acknowledge each
part, where a report is now a whole state that any leader can take at any time. That was not built.

## Test
`ReceiptGapsTest.aReceiptSaysThatASilentHostsOpenWorkIsNotKnown` was written with the new words, and was not run without
them. The three tests of `CatchUpWorkTest` failed on d8fc752b, where up to 73 receipts named the work. They replace an
expected failure that asked the agent alone to know the revoke. `ReportsTest.andSoDoesOneWithThousandsOfStaleTickets` is
an expected failure.

## Cost
Reports and departures have a new field, in version 5 of the agent link.

## The rest was fixed before 0.6.0
An audit took this page for the present state. But a receipt that cannot place some work
[now names none](../draining-hosts.md#work-that-cannot-be-placed), and the expected failure above passes as an ordinary test.
