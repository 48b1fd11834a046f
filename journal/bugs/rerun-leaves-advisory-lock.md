# M41: a second run leaves an advisory lock

## Who found it
A reader of the code and the manual of release 0.3.0, a model. It was read, and not run.

## How it showed
A statement that picked its lock's key at random left the first run's lock in the session.

## Cause
Nothing tells that lock from one that the session held before.

## Fix
The session is ended if the repeated run takes a new key, or fails while locks are counted. Only the first has a test.

## Test
`DriverIT.aLockWithAKeyOfChanceDoesNotOutlastARunThatIsTakenBack`. It failed on 0.3.0, and passes now.

## Cost
The session loses its other locks too.
