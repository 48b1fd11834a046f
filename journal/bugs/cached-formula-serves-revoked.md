# A cached formula served another row's revoked value

## Who found it

An independent tester, a model.

## How it showed

A cached `GuardedEntity` had a `@Formula` over another protected table. A hit served that value after its receipt.

## Cause

A hit is checked only for the entity's own tickets.

## Fix

The service does not start if a cached entity's formula, read expression, subselect or loader names protected data. A
formula over the row's own columns is accepted.

## Test

`WiringIT` has the cases `Derived` and `Harmless`, and failed with the starter of 0.5.0. The tester's script now holds.

## Cost

Such an entity can no longer be cached.
