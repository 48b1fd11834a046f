# A zip's close threw another job's revoke

## Who found it
A fixer, a model, in a run of `DeferredOutputIT` on a busy machine.

## How it showed
Two threads closed a zip file system during Ann's revoke. The file was saved, but the first got a bare `REVOKED`, which
did not say so.

## Cause
After its attempt was undone, the first thread let go of the lock and only then asked whether the zip was still open.
If the second had closed it by then, the first took the refusal for final.

## Fix
It asks while it has the lock.

## Test
`DeferredOutputIT.zipsCloseTellsOfARevokeEvenIfASecondThreadFinishesIt` showed it, though only now and then.
