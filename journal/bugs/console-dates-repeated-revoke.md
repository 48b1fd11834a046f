# The console gave a repeated revoke's time as the grant's end

## Who found it

A tester, a model, in a browser.

## How it showed

A grant that was revoked in a recovery's gap was shown as ended at the time when the revoke was repeated.

## Cause

A repeat from a receipt keeps its own case, and one by hand looks like any other revoke.

## Fix

Nothing can mark a repeat by hand. So the console adds to a grant's first ending after a recovery that it may already
have been revoked in the gap.

## Test

`ConsoleRestoreIT.eachStageOfARecoveryIsShownAsWhatItIs`.

## Cost, and what is left

A grant that was first given after the recovery got the same remark, until [the node took this over](../grant-status.md).
