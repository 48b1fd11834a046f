# Narrowed: a replacement that was never loaded costs a held grant its ticket

## Who found it
`BusyExportsIT`, in a run of 150 seeds, of which five failed. CI ran only the first 20.

## How it showed
We printed each patient's writes beside what each load showed. There were four causes, and 640 more seeds gave two others.

| Seeds | What happened | Fix |
| --- | --- | --- |
| 135 | A withdrawal was held. Its replacement was itself replaced, and the next Consent got a new ticket. | `Bridges` follows the inactive Consents. |
| 46, 127 | A replacement was corrected to another patient while the export ran, so the export showed a withdrawal alone, and revoked. | A permit that no load had shown, and that was rewritten during the export, holds every withdrawal from its date on until the next export. |
| 79 | An export read a permit, and then the withdrawal of its successor. Access went on. | The grant is held until a later export has that permit. |
| 145, and ten later ones | A search for one patient showed that another's Consent had been corrected to hers. The other's replacement was deleted unseen, and her next Consent got a new ticket. | Such a search counts as lacking the other patient's pages, so any permit lifts that hold. |
| 225, 402, and seven more | A page showed a withdrawal, and the record had an older permit whose own withdrawal was on a missing page. Access went on. | As for 79. |
| 359 | An old export showed a replacement. The log knew that it had since been corrected, and revoked. | A remembered version that is newer than the export proves nothing by it. |

## Wrong guesses
- The first page said that the model asks too much in seed 79. A hold answers it, and the patient's No then stops access.
- Following the chain was to mend 135 and 145. But 135 has a deleted link too, and 145 has no chain at all. What settles
  135 is that the *held* withdrawal had a replacement. The later ones arrive with the new permit, and a load that brings
  a withdrawal and a later consent together has always kept the ticket.
- Keeping the hold beside a missing page was not enough, since the request for the grant closed it with a revoke.

## What is left, and why no fix is possible
A partial file shows a withdrawal, and a later one shows a permit from the next day. Either a replacement was deleted
before any load, or the patient withdrew and consented anew. The files are the same, byte for byte. The first needs the
old ticket, and the second must never have it, so one of them is answered wrongly. The second is plain use, and wins.
Holding the grant for a person would keep every such patient from consenting anew.

The fix for seed 145 makes the other choice where the cause is a correction, and the files are known to lack that patient.
She withdrew nothing, and a whole export of the same Consents keeps her ticket too. So if a Consent was filed under the
wrong patient, and she really consents before any whole export is loaded, her old ticket works again.

## Test
`BusyExportsIT` is unchanged, and CI also runs eight of these seeds. Seeds 1 to 1,240 pass, and no fix had seen those
above 800. `ExportProofIT` has a case for each fix but the last, and
`evenIfTheReplacementWasDeletedBeforeAnyLoadShowedIt` is the expected failure.

## Cost
On a busy server, some withdrawals are purged one export later. A patient with two permits who withdraws the newer is held
until the next export, if that was during an export or a page is missing. A load reads one more record for each permit
that was rewritten during its export. Nothing was timed.
