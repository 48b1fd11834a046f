# Which time a Consent's version has

## The problem
A record merges the versions of a Consent, and the plan took its times from the merged one. So a withdrawal without `meta` borrowed the old permit's `lastUpdated`, and seemed older than a grant that it
should have disputed. In the other direction, a version that changed nothing brought a new `lastUpdated`, and seemed newer than a grant that it should have left alone.

## The rule
`lastUpdated` is the time of what a version changes, and of nothing that it repeats.

- `Arrivals` reads each version against the one before it. A denial that is only repeated keeps its earlier time, and a permit that was written after its end is cut short only if that end moved.
- `Change` finds the version that really withdrew, denied or set the end, and the plan uses that one's own times. If it has none, the grant is disputed.
- `Review` looks at what the plan leaves live, and names it. A dispute that begins in a run is named in that run, even if the Consents that it is about are not in it.

One thing is no longer independent of the order of loading. If an undated denial is stored twice, and the later version is loaded first, its later time stands.

## No new format
Three things had to be remembered. A second format would have stopped every server of release 0.3.0 at the first such record, so each went where that release already reads and ignores it.

| what | where |
| --- | --- |
| That an update into a denial was decided when it was written | The end of the span `decided`. Denials were always compared by its end, and permits by its start. |
| An app's two names, after the permit that gave them is gone | A Consent with the id `(names)`, whose permits ended in 1970 |
| That a run has not yet said what only a first loading shows | A digest among the fingerprints, which the run removes when it ends |

For the last, printing the warnings before the record is written would have been simpler. But the run that prints them exits with 3, and its repeat with 0. Naming such a denial on every run
would give status 4 for ever to each patient who denied an app that they never used.

## Numbers that begin again
A deletion with the number 2 and no time may be from a migrated server, or from an old page of a history. I worked through letting a restarted number replace the known one. An old deletion with a
higher number would then have ended the migrated Consent's grant. So the command names such a version, and `--overrule` applies it.

## Generated histories
`MixedHistory` makes 120 histories of 12 steps for one grant each. They mix writes to HAPI's JPA storage, files with four kinds of `meta`, late and repeated exports, and a portal that revokes and grants.
It knows when each decision was really made, and checks each step: a repeat changes nothing, a withdrawal ends the grant or is named, no older record ends a grant, and only a newer permit gives one again.

| code | broken histories |
| --- | --- |
| Release 0.3.0, with the first model | 12 |
| The first fix, with the first model | 8 |
| Release 0.3.0, with the corrected model | 10 |
| The second fix, with the corrected model | 0 |

Two of those eight were a bug that nobody had reported: the earlier end of a permit that a denial had overtaken did not reach a portal's later grant. Six were the model's. Five took a version with only
`lastUpdated` for an import, which nothing shows it to be, and one counted a revoke of a grant that was not live.

## After a restore
A permit from before a restore now waits until an administrator accepts the gap. The acceptance is one of the Consents' records, whose key needs the role `admin`. The log already marks every record
that is older than a restore, so a second restore undoes the acceptance by itself, and the ledger needed no new entry.

A cluster that an earlier release restored has a gap until its upgrade. Barring its permits would have revoked every grant that they had given since, so there the gap only stops new grants.

## Left open
No fix was built for these.

- **A refused denial, and a withdrawal that cannot be ordered,** are named and leave access live. Ending the grant on a doubt loses its data for good, and the log has no hold that can be undone.
- **A restamped permit that was never loaded** is the same bytes as a new decision from a source without `meta`. Refusing one refuses the other.
- **A replacement that comes in a later command,** from files without links, is likewise the same input as two decisions.
- **A failed commit on HAPI** leaves its revoke. Revoking after the commit would leave a stored withdrawal with live access whenever the log is away.
- **A grant that fails after HAPI's commit** needs an outbox in the server's database.
