# P25: an export served a revoked row from the persistence context

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A later page followed an association to a row that an earlier page had loaded, 5 s after its receipt.

## Cause

Hibernate resolves such an association with no event.

## Fix

A part detaches the entities that it loaded. If that could lose a change, or an entity from outside the part refers to
one, they stay, and the response is held to their tickets. The first fix missed the second case, in which a lazy
reference keeps its row even once that is detached.

## Test

`ChartsIT.aLaterPartFollowsNoAssociationToARevokedRow` and `aRowThatOutlastsItsPartStillStopsTheResponse`. The first
failed on 0.3.0, and the second with the first fix. Both pass now under both versions of Boot. The tester's script,
rerun under Boot 4, exits with 0.
