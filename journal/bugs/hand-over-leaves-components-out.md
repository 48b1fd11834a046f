# K10: a hand-over of agents left components out of receipts

## Who found it
A reader of the journal and the manual of release 0.3.0, a model.

## How it showed
A revoke that comes after one agent has stopped in order, and before the next has enrolled its guards, gets a receipt
that does not list that host's components. They can start no work then. A declared one is shown as absent, and any other
is not shown.

## Cause
An agent gives its lease back by leaving the registry, with its members ([leaving-hosts](../leaving-hosts.md)).

## Fix
The agent still gives its lease back, but its living members stay in the registry, and the table's row is marked as
recalled. The log then knows that the host has no lease, so receipts and roll calls list its components as lease expired
without waiting. The next agent finds them in its roster, which also tells it that no earlier lease is in use. A host
that gets no agent leaves after a minute. [The design](../recalled-hosts.md) has the options.

## Test
`ReceiptGapsTest.aComponentIsListedWhileItsHostIsBetweenTwoAgents` was an expected failure. In `LeavingTest`, the tests
of a whole hand-over, of its roll call and of a restarted log failed on d8fc752b. `RestartIT` had been weakened for this
bug, and demands both components in every receipt again. Five tests in `LeavingTest` demanded that the components leave
at once, which was the bug. They now demand a receipt within 50 ms, and the departure after 62 s.

## Cost
A table's row, a roster and an `Amend` have new fields, in the formats of 0.4.0. Each seal lists a recalled host's
components one by one, for up to a minute.
