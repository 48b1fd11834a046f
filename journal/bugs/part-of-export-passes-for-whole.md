# A part of an export revoked at once

## Who found it
A model tester, on release 0.5.0.

## How it showed
A withdrawal came in a last page with a total of 200, in a search for `status=inactive`, or in one Consent's history. It
revoked without `--whole`, and its replacement got a new ticket.

## Cause
Any Bundle with no dangling link counted as a whole export, and a total counted only beside a link to another page.

## Fix
Every total counts. A Bundle is whole only if the link of each first page has no narrow path and only parameters that
are known to filter nothing. A list of known filters would have missed a server's own. `patient` is allowed, since a
replacement has the same patient.

## Test
`IncompleteKnowledgeIT.aPartOfAnExportCostsNoTicket`. I saw the failure on the jar of 0.5.0. The tester's script now
holds.

## Cost
A search with an unknown parameter, or with no link to itself, needs `--whole` to revoke at once.
