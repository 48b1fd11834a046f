# A revoked row holds back a change of its parent's key

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open. An independent tester,
a model, found the case of two owners.

## How it showed
An update of a parent's key failed on the foreign key of a revoked row. So did the deletion of a protected parent that
had another owner than its child.

## Cause
Revoked children were cleared only before a deletion, and only with the rights of a protected parent's owner.

## Fix
They are cleared before a change of the key too. A child's trigger on its parent, which has the child's owner's rights,
is now also given to a protected parent of another owner, and stays through that parent's migrations.

It stays open where whoever protects the child lacks `TRIGGER` on the parent. No code of the child's owner then runs
before the key's check. The statement fails with an error, and works after a purge.

## Test
`ValidWorkIT.aRevokedRowHoldsBackNoChangeOfItsParentsKey`, which was an expected failure, and
`norAnyChangeOfAProtectedParentWhoeverOwnsIt`. `OpenBugsIT` has the open part.

## Cost
Each updated row of such a parent takes a look at the catalog.
