# C13. A whole export hid another's missing page

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A first page beside a whole export revoked a grant, with exit status 0.

## Cause
One flag for the whole command said that a last page had been seen.

## Fix
`Pages` follows the links where they match, counts the exports that begin against those that end, and checks `total`. That also finds a missing first
or middle page, which is part of M17.

## Test
Each of `WithdrawnAccessIT.anExportThatLacksAPageEndsNothing` and `anExportWithFewerEntriesThanItsTotalEndsNothing` failed on release 0.3.0, and
passes now. The script that first showed the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `anExportThatLacksAPageEndsNothing`,
`anExportWithFewerEntriesThanItsTotalEndsNothing`.
