# Included resources hid a missing page

## Who found it
An independent tester, a model, who tried the fixes for Consents on a real HAPI server.

## How it showed
Page 2 of four was left out of a search with `_include`, or another page was given twice. The command exited with 0, and
revoked a grant that the missing page gave again.

## Cause
Every entry was counted against `total`, and a first page's link was not followed, since no page links to it.

## Fix
Only matches count, and each page once. If any of a server's links matches a page, all of its links must.

## Test
`WithdrawnAccessIT.neitherIncludedResourcesNorARepeatedPageMakeUpForAMissingPage` and a new case of
`anExportThatLacksAPageEndsNothing` failed before the fix.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`neitherIncludedResourcesNorARepeatedPageMakeUpForAMissingPage`, `anExportThatLacksAPageEndsNothing`.
