# A stalled load of Consents ended a newer grant

## How it showed
A load stalled between storing a patient's record and sending its revoke. It was run again, and the patient consented anew. The first load then woke, and
revoked the new grant. A portal's grant was gone. A Consent's was given again, but its tickets were dead, so its data would be purged.

A model found it by reading, and suspected only the random idempotency key of a batch that revokes a whole app or patient.

## Cause
That guess was too narrow. The key of other batches came from all their grants and epochs, so it helped only if both runs had the same token, and cut the same batch.
Nothing in the revoke itself said which ticket it was for.

## Options
| option | |
| --- | --- |
| A better key | A second run need not send the same request, and a portal's own revoke shares no key. |
| Read the record again before revoking | The stall can come after that. |
| Hold the target, check it, and turn the hold into a revoke | A crash leaves a hold on a whole patient that nothing lifts. |
| A batch that lists the epochs that it may end | It keeps one call and one receipt for each target. It needs a new entry, and a second path while a node of 0.4.0 runs. |
| **Revoke each live grant by its ticket, and then the rest unless it is live** | Chosen, and the only one built. The log has had `only` since 0.4.0. |

A withdrawn grant's hold hides its ticket, so that hold is turned into the revoke. No newer ticket can exist while it is open.

The revoke of a whole app or patient used to end a grant that slipped in after the plan. It is now refused instead, so the run disputes and holds such a grant,
unless that has been revoked in between. A run that meets a refusal no longer overrules anything for that patient.

## Cost
Each live grant takes a call and a log entry, where 50 patients shared one. A client has 512 of them under way.
Withdrawing 5,000 Consents took 3.4, 3.6 and 4.7 s, against 2.5, 2.2 and 2.3 s before. One node ran in the same JVM, with only the C1 compiler, on three cores of a busy machine.
A denial of a whole app or patient gets one more receipt for each live grant, and raises that grant's epoch by two.

## The same race for holds
A stalled load could also hold a newer grant. It saw that and lifted the hold at once, but if it died just then, a withdrawal's hold became a revoke after a day.
A hold can now name its grant's epoch, and the log refuses it in any other. A ticket would not have done, since a held grant shows none. Only a withdrawal's hold names one:
the other doubts never become revokes, and some are meant to outlast a ticket.

## Test
`WithdrawnAccessIT.aLoadThatStallsEndsNoGrantThatIsGivenAfterItWasRunAgain` has four kinds of withdrawal, each followed by a Consent or a portal's grant.
