# Which version of a Consent counts

## The problem
Each file, and each write to a server, was judged alone. A history with an active Consent and its withdrawn next version left the grant
live, with exit 0. Page 2 of a search, holding a Consent that had ended in 2020, revoked the present Consent's grant. Loading page 1 again
could not mend that, since its date was now before "the last revoke". Reading `id` and `meta` fixes the first case only within one run.

## Where the memory lives
| option | |
| --- | --- |
| Nowhere: compare dates with receipts | What 0.2.0 did. On page 2, "this withdraws the live grant" and "this is some other, old Consent" look the same. |
| The time at which each grant was made | A withdrawal that is exported on Monday and loaded on Wednesday loses to its own first version, loaded on Tuesday. A deletion also names no patient. |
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

## What is still undecidable
The log does not date its grants. A withdrawal or denial of 2019 that is loaded for the first time therefore ends a grant that was made
through the API today. It might equally be the withdrawal of the very Consent for which that grant was made, so the revoke was preferred.

## Grant files
A batch's reply now gives each grant's end, so a row that kept an earlier end is named at no extra call. Looking every row up first would
have doubled the calls of a bulk load. Rows with a past end are not sent at all. Of 57 saved-again variants of a CSV file with ends, 49 gave
the same result, four changed a name, and four were refused with the cause; one of those, a column `Remarks`, is now read as a note.
