# Another cluster's pool passed for withdrawn

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`token withdraw` of another cluster's pool exited with 0, and this cluster's pool went on enrolling.

## Cause

A pool's id must outlast the token key, so all clusters share its check digits, and those passed for proof.

## Fix

A pool's id is known if a rule of an issuer gives it, or if the log has seen it in use. Any other is barred and gets
404.

## Test

`SignInTest.onlyItsOwnPoolsIdPassesForWithdrawn`.

## Cost, and what is left

Not timed.
