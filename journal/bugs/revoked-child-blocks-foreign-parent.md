# Open: a revoked row holds back a parent on which its owner may make no trigger

## Who found it
The author of the earlier fix for revoked children, a model, while listing what it left open.

## How it showed
The deletion of a parent failed with `23503`, although its only child was revoked.

## Cause
A trigger on the parent clears revoked children out of the way, with the rights of the child's owner. That owner cannot make
it without `TRIGGER` on the parent. PostgreSQL's own check of the key ignores row security, so no policy can hide the row.

## Fix
The statement still fails. It now names the grant that mends it for good, where the driver tells which key failed, which
leaves out Python and deferred keys. The default purge also removes the row soon, if a component may delete it.

A trial on PostgreSQL 15 found nothing else that runs before that check. The key still held with a forced policy that
hides every row, and the child's owner could make neither a trigger nor a rule on the parent. Two other ways were
weighed and not built. A trigger that the parent's owner makes would need a function with which any role could have the
child's rows deleted by calling them revoked. To refuse `protect` without the grant would fail every later migration of
such a table.

## Test
`KeysIT.aParentThatCannotClearItsRevokedChildrenNamesTheRemedy` failed before.
`OpenBugsIT.aRevokedRowHoldsBackNoParentOnWhichItsOwnerMayMakeNoTrigger` is expected to fail.
