# A revoked row held back a parent on which its owner may make no trigger

## Who found it
The author of the earlier fix for revoked children, a model, while listing what it left open.

## How it showed
The deletion of a parent failed with `23503`, although its only child was revoked.

## Cause
A trigger on the parent clears revoked children out of the way, with the rights of the child's owner. That owner cannot make
it without `TRIGGER` on the parent. PostgreSQL's own check of the key ignores row security, so no policy can hide the row.

## Fix
`protect` refuses such a table, and names the one grant that it needs. So does `verify`, for a table of an earlier
release or a key that was added outside a migration, and so does the failed statement where the driver names its key.

A trial on PostgreSQL 15 found nothing else that runs before that check. The key still held with a forced policy that
hides every row, and the child's owner could make neither a trigger nor a rule on the parent. A trigger that the
parent's owner makes would need a function with which any role could have the child's rows deleted by calling them
revoked. The refusal was first turned down because it fails a later migration of such a table. That failure loses
nothing and comes once, whereas the blocked deletion comes at any time.

## Test
`KeysIT.aParentThatCannotClearItsRevokedChildrenNamesTheRemedy` failed before.
