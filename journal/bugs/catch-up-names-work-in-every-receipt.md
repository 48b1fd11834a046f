# K23, partly open: receipts do not name open work exactly

## Who found it
A reader of the journal and the manual of release 0.3.0, a model.

## How it showed
A host that is cut off before it reports names nobody, and the receipt looked as if no work had been open. A host that
is catching up names its open work in every receipt that waited for it.

## Cause
The list comes from a report that may never arrive. A packed feed does not say which revoke changed which cell.

## Fix
A readable receipt now says that work may have been open on a host whose lease expired. Nobody can know more of a host
that never reports. The catch-up is not mended: it needs the unsealed revokes sent in order, after the packed part.

## Test
`ReceiptGapsTest.aReceiptSaysThatASilentHostsOpenWorkIsNotKnown` was written with the new words, and was not run without
them. `ReportsTest.aHostThatCatchesUpNamesItsOpenWorkOnlyInTheReceiptOfItsGrant` is an expected failure.
