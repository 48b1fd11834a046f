# A lift showed another caller's patient and case

## Who found it

A tester, a model, as a lead from reading the code.

## How it showed

Ids count upwards. A token with only the role `revoke` could close holds by guessing ids, and read each patient and case
in the reply.

## Cause

A receipt is open to its requester, on the assumption that the requester supplied the names in it. Closing a hold
supplies only an id.

## Fix

Such a reader sees the names only if it also placed the hold. For a bar, the check follows the chain back to the first
hold. Anyone else without `audit` gets the compact receipt with `(withheld)`, and is refused the other forms.

Refusing the lift was rejected. The manual lets any token of the same rank close a hold, and callers wait on the compact
receipt.

## Test

`HoldCallsTest.closingAnothersHoldShowsNeitherItsTargetNorItsCase`.

## Cost, and what is left

Such a token's request reads one more receipt, which was not measured. If that receipt is in an archive that is away,
even the caller who placed the hold gets no names. The reply still shows the epoch and the count of grants.
