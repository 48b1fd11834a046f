# An export that ran during a replacement revoked the grant

## Who found it
A model tester, on release 0.6.0.

## How it showed
A Consent was replaced between two pages of a search. The pages had only the withdrawal, and the command revoked with
status 0.

## Cause
The total was compared with entries, of which a shifted page repeats one. And a withdrawal that was stamped after the
export began counted as if the export showed what came with it.

## Fix
`Pages` counts distinct ids. It also counts only those from before the export against the first page's total, since a
creation can hide a deletion's shift. A version that may overlap the export counts as from a part, so its grant is held
until the next export. A search of several pages that states no time is whole only with `--whole`. See [the
decision](../revoking-on-proof.md).

## Test
`ExportProofIT.aSearchThatRanWhileAConsentWasReplacedCostsNoTicket` and
`aWithdrawalDuringAnExportIsRevokedByTheNextOne`. Both fail on the jars of 0.6.0.

## Cost
A withdrawal that is made during an export, or in the minute before a paged one, is purged one export later.
