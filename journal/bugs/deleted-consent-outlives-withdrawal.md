# A Consent that was deleted in a recovery's gap kept a withdrawn grant live

## Who found it
A model tester, on release 0.5.0.

## How it showed
After the whole runbook, withdrawing the only remaining Consent revoked nothing and exited with 0.

## Cause
A remembered Consent spared its grant until it was read again, and a deleted one never is.

## Fix
A withdrawal of such a grant holds it. Once the gap is accepted, a whole export that lacks the Consent revokes instead,
and forgets its permits of grants that rest on others. A version that comes after a recovery also withdraws what the
remembered one gave.

## Test
`IncompleteKnowledgeIT.aConsentThatARecoveryRemembersKeepsNoWithdrawnGrantUsable`. I saw the failure on the jar of
0.5.0. The tester's script now holds.

## What failed, and wrong guesses
Ending everything that a `--whole` load lacks was simpler, but one wrong flag would then revoke grants that nobody
withdrew.

## Cost
The hold needs a whole export or a person to end it.
