# A ticket from a recovery's gap could count as revoked

## How it showed

Bob is granted in the gap, under a [reused number](../reusing-numbers.md). The recovered log gives that number to Carl, and
Carl's revoke lets purgers delete Bob's rows, which were being kept to be imported again. The ticket never works, so nothing
leaks.

## Cause

An old ticket is revoked if its cells add up to more than its stamp. So any rise of a recovered cell beyond the one that
ends the recovered grant may overtake a ticket from the gap.

## Fix

A recovery pins every number that it finds. [The note on recovery](../recovery.md) has the design and its rivals.

A black-box test then found another way in. The gap revoked an app, and granted one of its patients again. Applying a host's
table revokes the app and then its grants, which counted one revoke twice. Now a grant that has ended with its app has its
cell freed, and keeps its count. The random gaps had missed this, since their judge excuses any ticket whose app is revoked
after the recovery.

## The app's cell

An app's own cell was not pinned, so a gap's revoke of an app that was repeated twice overtook the tickets that the gap
had issued after it. From entries of version 6 on, a revoke of a recovered app that has no live grant is counted in the
app's row.

That alone would have caused a leak: a bar in a second gap would have changed no cell, so no table would have shown it.
Such a revoke therefore advances the cell's turns, and `recover apply` holds an app that shows this.

Even one repeat adds to the count of a grant that has ended since the recovery, as at its end date. So the command now
revokes an app's recovered grants one by one, and the app only after them.

## The judge

It now counts each history's revokes of an app. It excuses neither the repeat of one that came before the ticket, nor
one that ends nothing. It still excuses a repeat that ends live grants on top of a further revoke of the same number.
Two planted bugs show that it can fail: `recovery-raises-spent-app` failed 12 of 100 seeds, and
`recovery-counts-app-revoke-twice`, the loss that it once missed, failed 1. The sound code passed 3,000.

## Test

`LostTicketsTest` runs the real ledger and a real table, and its case with two replays fails on the jars of 0.5.0.
`GapEvidenceIT` runs the commands. `pinned.pml` checks the rule for grants' cells, and was not extended to apps.

## Cost, and what is left

Repeating an app's revoke takes a receipt for each of its grants, [in batches](apply-revokes-an-app-grant-by-grant.md).
A revoke of the whole app by hand that ends a live grant still raises its cell, as does about the 200th that ends none.
For a new revoke that is right, since it covers the gap's grants too. For a repeat it is wrong if a recovered grant has
meanwhile reached its end date. `LostTicketsTest` has that as an expected failure.

Three designs were weighed, and none was built. The app's cell cannot serve both grants: one needs it to rise so that
its revoked data is purged, and the other needs it to stay. Raising each grant's cell in the revoke's own entry means
reading every patient in one entry. Refusing the revoke while the log is closed would work, but nothing else refuses a
revoke.

## Ends wait for the opening

The leader now makes no revoke of its own, for an end date or a withdrawal's day, while a recovery is closed. Every grant
is held then, so nothing gets out. It refuses a confirmation while an end is overdue, since hosts have leases from before.
Revoking the app grant by grant was dropped: it would keep the revoke waiting for a walk over every patient, and would
miss an app's revoke that the recovery itself owes from a survivor's last entries.

`RecoveryTest.anEndDateAndARepeatedRevokeOfTheAppOvertakeNoTicketFromTheGap` failed without this. The cost is that such a
grant's receipt and purge wait for `recover apply`. Not timed.

The expected failure in `LostTicketsTest` repeats the revoke after the opening, and stays. The log must then take it for
a new revoke, which also ends the grants that were given since.

## A further look for 0.6.0

The proposal was to hold a recovered app until `forget-gap`, and to revoke its grants one by one. It was not built, and the
bug stays open. These designs were weighed on paper.

| Design | Obstacle |
| --- | --- |
| The log accepts the revoke, holds the app, and raises each grant's cell in later entries | Until the walk ends, revoked tickets read as held. A Kafka consumer copies a held job, so revoked data would be copied after the deadline. |
| The same, with the app's cell moved to the present band in place of the hold | Revoked tickets then read as another cluster's, and their jobs are set aside, which is also a copy. |
| The node holds the app and walks its grants before it accepts the revoke | It is sound, but a breached app's revoke waits for a walk over every patient, and its receipt says that it ended nothing. It must also walk the grants that were given since the recovery, which nothing lists. Batches, bars and holds can revoke an app too. |
| Hosts learn each app's recovered count, and judge old tickets against that | It is exact, and keeps the revoke in one entry. It changes the table's format, the feed, the guard and the agent, so it needs `pinned.pml` extended to apps first. It is the one to try next. |

What is left is narrow. The request that does the harm is a real revoke of the app, and a log that had lost nothing would
also purge that patient's data for it. The fault is that an operator who meant a repeat had no way to say so after the
opening. `recover apply --app NAME` is that way: it ends only the app's recovered grants, at any time.
`LateEvidenceIT.anAppsRevokeIsRepeatedAfterTheOpeningWithoutOvertakingTheGap` runs it.

## Why hosts' knowing the recovered count would not help
That design was not built either. An operator who means a repeat and one who means a new revoke send the same request to the same state. The first needs the
gap's ticket kept, and the second needs its data purged. Whatever hosts know, one of them gets the wrong verdict, and keeping it would leave revoked data
unpurged. Only a refusal could ask which is meant, and a breached app's revoke must not be refused. Nobody else has tried to break this argument yet.

A second model read that argument for 0.6.0, and found no way round it. It tried accepting the revoke at once and asking only before the purge. A guard has one verdict for both, so the
tickets would have to read as held or foreign meanwhile, and those are copied, as in the table above.

The other part, about 200 revokes that end nothing, is each time a real revoke of the app, for which a log that had lost nothing would purge the same data. No fix is left to try.

## For 0.6.1

The argument above says that only a refusal could ask which revoke is meant. A reviewer saw that a hold can ask too, and
stops the app by the same deadline. Until the gap is forgotten, `fenceline revoke --app` holds the app and exits with 4.
`hold revoke` then makes a new revoke, and `recover apply --app` a repeat. If the log does not say within 5 s whether it
was recovered, the command revokes. `RestoreStepsIT.doubtsAfterARecoveryHoldAndRevokeNothing` runs it. The API, the
console and a file's rows are as before, so the expected failure stays.
