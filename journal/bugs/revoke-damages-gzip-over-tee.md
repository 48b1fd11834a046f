# A unit's revoke damaged a shared gzip stream over a tee

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
In 5 rounds of 15, a unit of work that was revoked while it wrote left both of a tee's files unreadable.

## Cause
The write was held for the first branch alone. The second was put to the gate after the deflater had moved on.

## Fix
A write is held for every branch before it enters the top stream, and is then refused on none.

## Test
The cases over a tee in `ChainedStreamsIT.unitThatIsRevokedDuringItsWriteDamagesNothing` failed without the fix.
