# A bundle from just after a restore did not name it

## Who found it
An independent tester, a model, who tried the fixes for restores.

## How it showed
Two of a case's three revokes came after the backup. A bundle that was exported after the restore, and before any new
revoke, held one revoke, and neither verifier spoke of a restore.

## Cause
A restore was inferred from the jump in receipt ids, which shows only with the first new revoke.

## Fix
A bundle also follows a restore if its checkpoint's origin names another cluster than its last revoke does.

## Test
`BundleTest.aRestoreIsNamedBeforeTheFirstRevokeThatFollowsIt` holds both verifiers to that. The tester's script failed
before the fix.
