# A withdrawal becomes a revoke only on a provably newer export

## The problem

A patient's Consent is often replaced by another, and the grant must keep its tickets. An incomplete load can bring the
withdrawal and leave the replacement out. An export from before the withdrawal lacks the replacement too, so it looks like
proof that there is none. Three known issues had this one cause, and two of them lost data:
[an older export revoked a held grant](bugs/older-export-revokes-held-deletion.md),
[one from between two replacements did](bugs/second-withdrawal-falls-to-older-export.md), and
[a deletion stayed held for good](bugs/deletion-on-incomplete-page-stays-held.md).

The earlier fixes had each hold name the last Consent to take its grant away, and then added a hold for each such cause.
That needs an order among Consents, which unstamped and deleted ones lack, and it knows nothing while no grant is held.

## The rule

The record marks each Consent whose newest version came from files that were no whole export. A whole export revokes a
grant only if it is provably no older than every marked Consent that takes the grant away. Otherwise the grant gets one
hold. `ExportAge` has the rule, [the manual](../docs/fhir.md#grants-in-doubt) lists the proofs, and `export-age.pml` is the
model. `Causes` and the holds for each cause are gone.

## Options

| Option | Outcome |
| --- | --- |
| One time for each patient, and only an export that began later revokes | Not built. The missing page's own export began before that time, so the documented remedy, to load all its pages, would have settled nothing. Every script that uses `--whole` after a plain file would have needed a time. |
| Hold whenever an export has a version that is known to be outdated | Tried for 0.5.0. It fails `ConsentModelIT`, which loads versions in any order as whole exports. |
| Once a grant is held, ask for proof against every Consent that takes it away | Built first, and dropped on reading. An unstamped Consent that was withdrawn long ago, and has since vanished, would keep all pages from settling the hold. It stays only for holds of 0.5.0. |
| Mark the Consents, and keep the time on the hold | Chosen. |

The marks are digests in a set that every release keeps, and the time is a field that the hold's pause already had. So
patients' records keep their formats, and a HAPI server of 0.5.0 can go on reading and writing them.

## What the generated histories found

`ConsentModelIT` now loads 400 chains of replacements, with five kinds of ending and four kinds of `meta`, as incomplete
pages and as whole exports of any day. It broke my first version in two ways.

- A deletion or a draft names no patient. If its Consent had never been loaded, there was no patient's record to mark,
  and the older export then brought the permit and the remembered end together. I had seen this for deletions and missed
  drafts, which cost 3 of about 200 lasting grants their tickets. The id's own record now says where such a version came
  from. Only that record takes format 3, and only until a whole export has the version. A version that moves a Consent to
  another patient has the same form, and is looked up in that patient's record.
- Two unstamped versions for different types each count as the newest for the other's grant. An older export so proved
  itself newer for one grant, and cleared the mark for both, which cost 1 grant. Such a proof now clears nothing.

An existing case, which loads an export page by page, found the opposite fault. I marked a Consent whenever a part changed
its record, even by an old version. All pages then lacked the newest one, and a grant stayed held. Only a newest version
marks now.

`ConsentIT` found another. A denial from a plain file kept a whole export's newer denial from revoking. A denial that is
dated after the grant was made ends its ticket whatever follows, so it now needs no proof.

With the marks switched off, the generated histories lose tickets. With them, seeds 1 to 5 lose none. Seeds 3 and 5 still
fail the last check, that an ended grant was revoked exactly once: a few were revoked twice. All nine such histories have a Consent
that was deleted, which only a history shows. That fits this cause, though I have not followed one load by load: an older export that gives the grant again by a Consent whose deletion no load had shown.

## What it costs

- If an unstamped Consent has vanished from the server, only a time can settle its hold. If the grant was not held yet, or
  was held by 0.5.0, the first whole export only starts that time, and it takes a second one.
- A server's stamp may be a minute older than its commit, so an export's time counts against a stamp only after a minute.
- The time of a hold is the loader's, and an export's is the server's or the operator's. A clock that is ahead by more than
  the time between an older export and the incomplete load defeats that proof.
- A withdrawal from a plain file still becomes a revoke after a day, with no export at all.
- A program of 0.5.0 refuses an id's record in format 3, and asks to be upgraded.
- Nothing was timed.

## Since then
[Revoking on proof](revoking-on-proof.md) ends the rule of one day, narrows the proofs by time, and traces the failures
of seeds 3 and 5.
