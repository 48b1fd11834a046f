# K10, open: a hand-over of agents leaves components out of receipts

## Who found it
A reader of the journal and the manual of release 0.3.0, a model.

## How it showed
A revoke that comes after one agent has stopped in order, and before the next has enrolled its guards, gets a receipt
that does not list that host's components. They can start no work then. A declared one is shown as absent, and any other
is not shown.

## Cause
An agent gives its lease back by leaving the registry, with its members ([leaving-hosts](../leaving-hosts.md)).

## Fix
Not tried yet. The members would have to stay in the registry as recalled, under their numbers, until the next agent
takes them over or their guards are known to have gone. That needs a new kind of log entry, and a rule for a host that
never returns.

## Test
`ReceiptGapsTest.aComponentIsListedWhileItsHostIsBetweenTwoAgents` is an expected failure.
