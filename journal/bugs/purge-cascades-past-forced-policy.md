# TB1: the purge cascades past a forced policy

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
A live child that a forced policy hid from the owner was deleted with its revoked parent.

## Cause
The search for children runs under the owner's policies, and the cascade does not.

## Fix
While a revoked row is deleted, the triggers refuse any change to a live one.

## Test
`PurgeIT.norIsALiveRowTouchedThatAPolicyHidesFromTheOwner`. It passes, and was not run without the fix. The finder's
script was not run again.
