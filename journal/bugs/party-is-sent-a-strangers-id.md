# An app's party was sent the id of a patient who never granted it anything

## Who found it

A tester, a model, as a lead from reading 0.6.0.

## How it showed

A revoke or a hold that named a patient and an app went to that app's readers, whether or not she had ever granted it
anything. A refusal that a patient records in advance is such a revoke, so it told the vendor that she exists.

## Cause

The rule that an app hears only of its own patients had been built for revokes of whole patients alone.

## Fix

The event has `never_granted`, and `Change.forParty` decides for both a confined token and the transmitter. It drops the
event. After a restore or a recovery the log may have lost a true grant, so it gives a nameless `unattributed` instead.

| option | why not |
| --- | --- |
| Drop it for every reader that names an app | The hospital's own readers may hold copies from before Fenceline, and may see every patient anyway. |
| Drop every event that covered no live grant, which needs no new field | The lift of a hold whose grant has ended looks the same, and must be sent. |
| Always send `unattributed` | Each refusal in advance would make the party ask which grants stand. |
| Send the name after a gap | One restore would bring the leak back for good. |

## What is left

A confined token's reading of the receipt was [closed later](confined-token-reads-strangers-receipt.md). A transmitter of 0.6.0
with an unconfined token, or any transmitter beside a node of 0.6.0, still sends the event.

## Test

`WatchTest.anAppsOwnTokenIsNotSentAPatientWhoGrantedItNothing`, `OutboxTest.aPatientWhoGrantedTheAppNothingIsNeverNamed`,
and the last event of `WatchFaultsIT.aRecoveryThatConfirmsNothingClosesItsHoldOnce`.

## Cost

A vendor that has a patient's data under no grant of the log's is no longer told of her withdrawal. `Change` has one
more component.
