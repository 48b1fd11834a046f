# A3: a mass of ends on a slow network costs leases

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

With 300,000 ends at once and 60 to 180 ms between nodes, bystanders lost their leases.

## Cause

An entry of up to 5,000 revokes was proposed every 10 ms, whatever was in flight, and renewals queued behind them.

## Fix

While one is in flight, the next waits 100 ms, unless a renewal would be void without it. Once hosts know of all that is
due, one goes at a time.

## Test

`EndDatesTest.aSlowCommitDoesNotQueueEntriesOfEndsAheadOfRenewals`, which counts the entries. It was not run without the
fix. The tester's script exited with 0 in its one run after the fix. Before it, the script showed the fault only in some
runs.

## Cost

The receipts of a mass come at 5,000 for each commit, which is slower on a slow network.
