# A confined token could read the receipt of a stranger

## Who found it

A fixer, a model, while [keeping such a patient out of the stream](party-is-sent-a-strangers-id.md).

## How it showed

A hospital recorded that a patient refuses an app which she had never used. The vendor's token, with the role `audit`,
found her id by a search for its app, or by reading receipts in order of id.

## Cause

The stream had learned the rule, and `Confinement` had not. It asked only whether a receipt names the token's app.

## Fix

`Confinement.namesStranger` now decides for every reader of receipts. A receipt by id, its roll call, its standing, a
summary and a list of the affected get 403 unless the token asked for that revoke itself. A search by app leaves it out.

There was a second way in. A confined token may close a connector's hold by its id alone, and its own receipt then named
the patient. That receipt now comes without names, as it does for a token that lacks the role `audit`.

| Option | Why not |
| --- | --- |
| Show every such receipt without names | A hold's reason stays in that form, and may name her. |
| Hide it from a search that names her too | The caller has her id already, and must learn that a late consent has been overtaken. A lookup shows her epoch anyway. |

## Test

`ConfinedTokenTest.itIsNeverShownAPatientWhoGrantedItsAppNothing`, which fails without the fix.

## Cost, and what is left

The token does not see such a receipt by id even after the patient has granted the app something. Whoever guesses her id
can still confirm the guess, as `docs/security.md` says.
