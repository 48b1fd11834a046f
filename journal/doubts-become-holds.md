# Doubts become holds

## The problem
Twelve known issues of Consents, HAPI and Keycloak had one root. A connector that could not tell whether a grant should end had to leave it live, or end it for good. Each had an expected failure, and most had a
note that no fix was possible. [Holds](holds.md) give a third answer, and raise a new question: who lifts one, when the process that placed it may never run again?

## Who owns a hold
| option | |
| --- | --- |
| The process remembers its holds | They are orphans after a crash. |
| Each run lifts whatever its own plan does not need | A slow run lifts the hold that a newer write relies on. `-DNO_SECOND_READ` in `withdrawal.pml` shows it. |
| The log changes a record and its holds in one entry | It has no races, but needs a new entry and receipt, and the log would know of Consents. |
| **The patient's record lists its holds by keys that are used once** | Chosen. A key is on record before its hold exists, so a hold whose key is gone is stale for ever. |

Only the last was built. The holds are worked out anew from the record in each run, so none needs code to undo it. A record has format 2 only while it has a doubt, which takes a declared fleet, so 0.4.0 reads all others.

## HAPI
A write used to revoke before its commit, and left a provisional version on the record. Undoing that took three mechanisms, and two known issues were gaps in them. Now the record gets only an *open write*, which can hold
and can do nothing else. Its commit is applied as a file would be, and its rollback deletes it. The old path stays for a log that takes no holds, and `HapiWithoutHoldsIT` runs the same faults against it.

Revoking later lost five things that revoking first had given for nothing:
- Two writes that each withdraw one of two permits each see the other permit. So a grant is held once all of its permits are under open writes.
- A new permit could overtake a stored withdrawal whose server had died, and keep the old tickets. A write now first sends any committed entry that its patient's record names.
- A withdrawal that was sent late met a newer grant, and held it. An existing test caught this. The open write keeps the claims that it had won, and meets no grant again.
- A permit that was dated after a killed denial got 200 while its grant was still held. The tests counted a held grant as live, and missed it. An open write now holds no grant that a later Consent gives whatever becomes of the write.
- A slow request and the outbox can both send the revoke. Its key now comes from its grants and their epochs. That was [not enough](bugs/stalled-consent-load-ends-newer-grant.md).

Only the database that had the transaction may say that it is over, so the outbox's table has a row with a random name for that database. Its URL would not do, since two may both be `localhost`.

## A hold must not outlive its grant
An ordinary revoke leaves a hold open, and nothing under a hold can be granted. A portal that revoked a disputed grant could thus not grant again until the next load. So the API lifts a connector's hold when a grant request
finds its grant ended. The three kinds are reserved cases and not a field, which changed no stored format.

## A withdrawal that waits a day
An end date a day ahead would have made the revoke, but would have left the hold open, and a portal's new consent meanwhile would have got the doomed ticket. So lookups hide that ticket, a grant request makes the revoke at once,
and each node makes those that are a day old.

That request gets 409, since the epoch rises under it. Reporting the next epoch in advance would spare it, but epochs would then fall after a lift, and a request that was delayed past a later revoke would pass. A visible
refusal is better than that leak. Consents and Keycloak make the revoke first, and so never meet it. `--whole` revokes at once, as before. It is off because plain files cannot show that they are whole.

## Keycloak
A row that a separate transaction commits before the grant, and that the consent's transaction deletes, is left exactly if that one fails. The first plan was a timer of a minute, which the row's lock made needless.

A user who is missing from the directory is held, and never revoked. The plan had a revoke after a grace period, unless many vanished together. But a filter that hides three users looks like three deletions however long one waits.

## Wrong guesses
- That every dispute should hold. A disputed end of 2039 would stop access today, and closing a Consent that ran out last year would stop this year's grant. Neither holds.
- That a restored cluster takes no holds, and could stand in for an upgraded one in tests. It keeps its backup's stage.
- That the oldest hold is the one to show in a lookup. An app's hold then hid a withdrawal, and a new consent got its ticket.
- That one listing of the holds is enough. A hold that came between a run's listing and its write was left behind, and would have revoked a replaced grant a day later. The racing test met that once in
  about 1,000 rounds. The model could not, since it lets a later run tidy up. A run that drops a hold which it has not seen now lists again. With both steps slowed down, the test
  failed in round 3 without that, and passed all 200 with it.
- That any grant request is a new consent. The tester, a model, lifted a hold by repeating an older request under its key.

## Measured
A three-node cluster of 0.4.0 was upgraded node by node. The same withdrawal revoked before the upgrade and after it, and was held once the fleet was declared upgraded.

One command then withdrew 5,000 Consents. That took 11 s and 18 s with `--whole`, and 29 s as holds. Their replacements lifted the holds in 19 s. The nodes and the command shared three cores with a Keycloak
test, so only the order of magnitude counts. Each hold is a call of its own, where revokes go in batches. The pause that a failed commit causes, and the sweep of a large directory, were not measured.
