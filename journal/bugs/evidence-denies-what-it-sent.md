# A second `revoke --evidence` said that a revoke was not sent

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
The first run sent a revoke, and the patient then consented anew. A second run named that revoke as not sent, and exited with 4.

## Cause
It previewed before it learnt whether its key had been used.

## Fix
The log looks at the key first. A dry run cannot ask about a key, so it now says that an earlier run may have sent what it counts or names.

## Test
The second half of `RestoredConsentsIT.revokesThatAreSentAgainEndNoGrantThatComesMeanwhile`.

## Cost
None.
