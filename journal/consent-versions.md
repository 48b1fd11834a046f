# Which version of a Consent counts

## The problem
Each file, and each write to a server, was judged alone. A history with an active Consent and its withdrawn next version left the grant
live, with exit 0. Page 2 of a search, holding a Consent that had ended in 2020, revoked the present Consent's grant. Loading page 1 again
could not mend that, since its date was now before "the last revoke". Reading `id` and `meta` fixes the first case only within one run.

## Where the memory lives
| option | |
| --- | --- |
| Nowhere: compare dates with receipts | What 0.2.0 did. On page 2, "this withdraws the live grant" and "this is some other, old Consent" look the same. |
| Only the time at which each grant was made | A withdrawal that is exported on Monday and loaded on Wednesday loses to its own first version, loaded on Tuesday. A deletion also names no patient. |
| A state file beside the command | A second operator and the FHIR server would not see it, and losing it would bring the faults back in silence. |
| Records in the log, with compare-and-set | Chosen. The log stores an opaque value under a key and knows nothing of FHIR. |

Only the first and the last were built; the other two fail on the examples given. There are two kinds of record. One for each patient holds
the newest version of each Consent. One for each id lets a deletion, or a version that corrects the patient, find the grants that it ends.

50,000 Consents, one run each, with both releases running at once on a machine whose load average was 105 to 145:

| seconds | grant | again | withdraw | again |
| --- | --- | --- | --- | --- |
| 0.2.0, no memory | 28.8 | 10.4 | 31.1 | 41.8 |
| With records | 28.3 | 12.7 | 24.8 | 18.1 |

The two extra writes cost nothing visible, because 50 patients share each call, and a repeated withdrawal no longer searches the receipts.
The space that the records take in a large log has not been measured.

## Three things that order-independence forced
- **A Consent's own revoke must be undoable.** If the withdrawal of A arrives before the permit B, the grant is revoked, and B must give it
  again although B is dated before that revoke. A breach revoke must not be undone in that way. So Consents' revokes are filed under a case,
  and only other revokes bar a permit. The tickets still change, which no design can avoid once a revoke is accepted.
- **A withdrawn denial gives older permits back,** since loading its last version first would never have ended them.
- **A denial acts on other people's grants once.** Otherwise each nightly load would end a grant made since in Keycloak. The record claims
  the grant's epoch before the revoke is sent, so an interrupted run is finished by the next, and a later epoch is left alone.

A refused or draft version is kept beside the last readable one and not in its place. Merging the two would make the surviving denials
depend on the order of loading.

## On a server
HAPI's hook before storage sees `urn:uuid` and conditional references unresolved, and fires before referential integrity is checked. The hook
before commit still precedes Hibernate's flush. So the hooks only note the resource objects, which HAPI changes in place, and the work is done
in the transaction's last callback, after a flush. Doing everything after the commit would be simpler, but a log that is down would then
leave a stored denial with live access.

An uncommitted version is recorded as *provisional*: it takes away, and gives nothing. Not recording it would let the next write for that
patient see the old permit and undo the revoke. Recording it in full would grant what was rolled back.

My wrong guess was that a server's version numbers can be relied on. HAPI 9.0's in-memory provider shows the delete hook a resource's first
version, so a deletion was taken for version 2 of 3 and ignored. An existing test caught it. A plain server's writes are now ordered by time,
and a write that the log takes for an old one gets 409 and is never ignored.

The JPA artifacts could be had for 8.4, so that test has a module of its own.

## The model
`History.live` is the model, in a dozen lines. `ConsentModelIT` scatters generated versions over six pages, with repeats and outside revokes,
and compares after each page; it also loads the pages at once, and cuts runs off. It passed at its first run, and with 1,000 histories for
each of two more seeds, so I broke the code on purpose to see whether the tests can fail:

| broken | caught by |
| --- | --- |
| A Consent's own revokes bar a permit | All three tests of the model |
| A deletion does not reach its patients | All three |
| No flush before the revoke | `aWriteThatTheDatabaseRefusesRevokesNothing` |
| The record is not read again after acting | Nothing: the racing pages never hit that window. A test now puts a second run into it |

A second reading of the result found what the model could not, since it knows each app by one name. A permit that gave both a reference and
an identifier was missed by a denial that gave only the reference, so the record now keeps both.

## An old record against a grant by other means
The log did not date its grants, so a denial of 2019 that was loaded for the first time ended a grant that the API had made today. Nothing that was stored could bound that time
from above. A ticket's stamp counts revokes, a grant is no event in the history, and the log's entries are compacted. An earlier revoke gives only a lower bound, for a grant that was given again.

| option | |
| --- | --- |
| Always revoke | It loses the data under a valid grant for good, with exit 0. |
| Refuse whenever the grant is not a Consent's own | It needs no change to the log, but yesterday's withdrawal of last year's grant is refused too, and that is the ordinary case. |
| Date each grant, and let the later of the two win | A grant that was loaded on Tuesday from an old system beats Monday's withdrawal, and access stays live in silence. |
| **Date each grant, revoke if the Consent is the later, and otherwise name it** | Chosen. It adds 7 bytes to a grant's row, before compression. |

Only the first and the last were built. The time is in listings and not in lookups, so no reply on a hot path grows. Rows of 0.2.0 are not rewritten: the head keeps the time of the first request
that this release ordered. Entries of 0.2.0 record nothing when they are replayed, so all nodes have the same rows.

I first looked only at denials and withdrawals, and there were two more ways to the same loss. An old permit on one page took the grant over, and its old withdrawal on the next page then ended it as
its own. An old permit's end also shortened the grant. So a claim now says whether the grant is the Consents' own, shared or disputed. A dispute is stored, because the second run would otherwise take
the Consent for one that it had applied, and exit with 0.

A test also caught that a run for another Consent timed a disputed withdrawal again, by its newest version alone, and revoked. A dispute now stands unless the Consent gains a time that it lacked.

With 20,000 grants from a grant file, one command ended the 10,000 that had newer withdrawals and named the 10,000 that had older denials. It took 21 s, and 13 s to name them again, on a machine at a load
of about 50. On a cluster that 0.2.0 had filled, a denial from after the upgrade ended its grant, and one from before was named.

`--overrule` is the remedy for many Consents at once, since messages quote no identifier that could be passed to `revoke`. It is off by default because a revoke cannot be undone.

## Restamped copies and missing pages
Comparing a copy with the newest version alone missed a copy of any earlier one. The record now keeps a 32-bit digest of what each version said, and a repeat that is new only by its date is left out.
Its date is not recorded either, or loading it again with `meta` would find nothing new. The price is that a patient who really decides the same thing twice, in a source without `meta`, is refused
by name. A restamped copy of a version that was never loaded still cannot be told from a decision.

A withdrawal on one page and its replacement on the next cost the grant its tickets. Refusing every incomplete export would stop pages that only grant, so only the revokes of live grants are put off.
Only a missing last page is noticed. Pages that are loaded backwards, or an export that is split into files without links, look like decisions that were made one after the other.

## Grant files
A batch's reply now gives each grant's end, so a row that kept an earlier end is named at no extra call. Looking every row up first would
have doubled the calls of a bulk load. Rows with a past end are not sent at all. Of 57 saved-again variants of a CSV file with ends, 49 gave
the same result, four changed a name, and four were refused with the cause; one of those, a column `Remarks`, is now read as a note.
