# Narrowed: a recovery took an epoch back

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

The gap gave a grant in epoch 1 and revoked it. After `recover apply` it was in epoch 1, and a retry of that old request
got a ticket.

## Cause

The command sent one revoke however far a table's count had risen, and none for a grant that had ended in the source.

## Fix

The log lists an ended grant with its cell's count, and the command repeats a revoke for each step that a table is
ahead. Those may end no live grant, and each has a key. Raising every epoch, as a restore does, was weighed on paper. It
would rewrite every live grant's row, and refuse every first grant that names no epoch.

## Test

`RestoreStepsIT.eachRevokeThatATableShowsCountsTowardsTheEpoch`.

## Cost, and what is left

A table does not show a revoke that ended nothing, or one of a grant that was first given in the gap, and an app's
revokes are still repeated only once. Such an epoch goes back. The manual has callers look each grant up anew.

## Why the rest stays

Take two runs with the same backup. In one, the gap gave Bob's grant in epoch 0 and revoked it, and a caller repeats that
request. In the other, the gap had nothing of Bob, and he now consents for the first time. A table has no names, so the
recovered log and the request are the same in both. Refusing the one refuses the other.

So the only fix is that of a restore: no request that names epoch 0, or none, is ever granted again. That would stop every
portal that grants without a lookup from taking a new patient, for good, to guard against a caller that resends a request
which had been answered, with a token that was issued after the recovery. It was not built. An exported receipt does
name Bob, and `recover apply --evidence` raises his epoch.

`RestoreStepsIT.aRepeatedRequestDoesNotGiveAgainWhatTheGapGaveAndRevoked` is the expected failure.
