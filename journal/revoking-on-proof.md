# A connector revokes only on proof

## The problem

Testers of release 0.6.0, all models, made the connectors revoke valid grants in seven ways, and leave withdrawn ones live in
two. Each revoke rested on something that the connector had inferred: a missing attribute, a deleted realm, a page's total,
a name, another machine's clock or the passing of a day.

## Where a connector revokes

| Place | Its evidence | Now |
| --- | --- | --- |
| Keycloak: a withdrawal, or a scope taken out | The user's or an administrator's request | It revokes. |
| Keycloak: a user, client, scope, realm or the imported users are deleted | A deletion | It revokes, unless an import or a directory caused that. |
| Keycloak: the attribute loses a patient | A write | It revokes only for an administrator's edit of that user. |
| Keycloak: a token finds other names than its row has | A comparison | It holds. |
| HAPI: a stored write | The write | It revokes, in the log's order. |
| Files: a denial | The denial | It revokes. |
| Files: a withdrawal | The lack of a replacement | It revokes if the export is whole for that patient, and began after it. |
| Files: a permit is missing | The lack of a Consent | It holds, and revokes after a second export beside a later withdrawal. |
| Files: a second name | A pair in some version | It holds if the pair was corrected. |
| Files or Keycloak: a consent after a held withdrawal | Its later date | It revokes the old ticket, [which can be wrong](bugs/unseen-replacement-costs-held-ticket.md). |
| The log: a held withdrawal is a day old | None | It is gone. |

`Origin` decides for Keycloak. `Export` has what files show of their age, and `ExportAge` and `Absences` draw the conclusions.
I did not merge these into one decision, since the two connectors have no kind of evidence in common.

## What a missing Consent proves

| Option | Outcome |
| --- | --- |
| Absence from a whole, newer export is a deletion | This was the plan, and I dropped it. Paging by offset can skip a Consent that stands, and a bulk export may leave out one that changes meanwhile. A stored deletion would also outrank that Consent for good. |
| Revoke if the export also has a withdrawal of the grant | Inactive Consents stay in exports for ever, so every skip of a replacement would revoke. `absent.pml` fails with `FIRST_ABSENCE_REVOKES`. |
| Revoke at the second absence | Running one command twice would count, which `REPEAT_CONFIRMS` shows. So would two exports of another server. |
| Hold at once, and revoke at a second export with a later time and a later withdrawal | Chosen. A Consent that has only vanished stays held for a person. |
| Only name it | Access would go on after the patient's No. |

My first Spin model failed without any planted fault. It did not move the remembered age when a withdrawal arrived for a
permit that was already missed, so an older export freed the grant. The code did move it, and I corrected the model.

## How old an export is

`ConsentModelIT` loads arbitrary pages as whole and expects any order to give the same. Its other test expects an old export
to revive nothing. At first these seemed to contradict each other, since neither has times.

| Option | Outcome |
| --- | --- |
| Bar a permit that is dated before the log's revoke | Rejected on paper. Loading a backlog of exports in order would refuse every new consent in it. |
| Bar a permit that is older than the withdrawal | Rejected on paper. It misses a deleted Consent that came after the last withdrawal that is still to be seen. |
| Keep one age for the whole cluster | Rejected on paper. Several servers may feed one cluster. |
| Keep, for each patient, when the export began and its newest stamp of any patient | Chosen. That stamp is by the server's own clock, and needs no option. Both tests pass unchanged. |

Comparing a stated time with another export's newest stamp broke `onceAnExportHasBeenShownToBeNewerItsSuccessorsNeedNoTime`.
So an export with no time is compared by stamps.

The marks are digests in a set that every release keeps, the age is a provisional version that gives nothing, and the hold
is of a kind that exists. So no record has a new format. A program of 0.6.0 ignores the marks, and lifts such a hold if it
touches that patient.

## The wider model

`BusyServer` replaces, deletes, corrects and withdraws Consents between the pages of its own searches. `BusyExportsIT` loads
those whole, in part, by patient, late, and with a time that is up to ten hours wrong. Working out what it would find led to
two changes before its first run: the count of entries from before the export, and a later withdrawal as proof of age.

It passed its first 20 seeds, and I trusted that for too long. Of 150 seeds, [five fail](bugs/unseen-replacement-costs-held-ticket.md).
Four lost a ticket, and one left access on. That page has their causes and fixes, and those of 20 more among the next 640.

## Tests that had to change

Four tests in `WithdrawnAccessIT` and `ConsentDecisionsIT` called a file whole that lacked a standing Consent. Two now include
it, and two stamp their permit later. The pages of `wholeExportsEndTheGrant` now state a time, and one row of
`SecondWithdrawalIT` expects a hold where only a Bundle's clock says that it is newer.

Another model read these changes and found three weaknesses. The pages all had one id, so a test of included entries checked
nothing once ids were counted. The race with a partial file had been changed without need. And no case pinned the minute or
the 14 hours. Each page now has its own id, that race is as it was, and `ExportProofIT` has the missing cases.

## What it costs

- Withdrawn data is purged later in several cases, and only by an operator's act if no whole export is ever loaded.
- A user who called partial files whole gets holds where another Consent gives the same grant.
- Each load lists the open holds once or more, to count the withdrawals that wait.
- Nothing was timed.

## What was not tried

`doubt-is-not-held-before-upgrade` and `keycloak-restart-holds-confirmed-grant` each have a design on paper. The first
would refuse a first start during an outage, and the second needs a new field in the log.
