# Narrowed: a deletion that no export shows leaves its grant live

## Who found it
The author of the fix for [a vanished Consent](withdrawal-beside-vanished-consent-is-silent.md), a model, by reading.

## How it showed
A patient's only Consent is deleted, and only searches or bulk exports are loaded. Her grant stays live.

## Cause
A load visits the patients whom it shows, and the log cannot list the records of the others.

## Fix
`Roster` links the permits of each whole export in a ring, with one small record for each id. The next export follows the
links of its own ids to those that it lacks, and their grants are held like any whose Consent has vanished.

| Option | Outcome |
| --- | --- |
| List every patient | It needs a new request, and one tenant's export would hold all of another's grants, as [a smaller step showed](other-tenants-export-revokes-replaced-grant.md). |
| Link patients | Rejected on paper. One patient of two tenants would join their rings. Ids belong to one server. |
| Store each export's ids in pages | Rejected on paper. Each night would rewrite nearly every page, and a directory would have to match exports to lists. |
| A ring of ids | Chosen. Only changes are written, and tenants never meet. |

One patient's file that is called whole would hold everyone. So an export that lacks more patients than it has holds none
of them, and says so.

## What is left
An export that states no time only keeps the ring up. Earlier releases let users call any file whole at no cost, and
`ConsentModelIT` does so with arbitrary pages. A Consent that no whole export has had is in no ring, which includes those
that were deleted before this release.

## Test
`ExportProofIT.aPatientsOnlyConsentIsMissedByAnExportThatHasNothingOfHers` and
`anExportThatLacksMostPatientsHoldsNoneOfThem`. `anExportWithNoTimeMissesAPatientsOnlyConsent` is the expected failure.

## Cost
The log has one more record for each active Consent. A whole export makes one more read for each 50 Consents, and the first
also one more write. Nothing was timed.
