# TB2: a call's cascade is not checked

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
A `CALL` without tickets deleted a plain parent, and a trigger copied the revoked child.

## Cause
It ran bare, and a foreign key's action passed as the owner's own.

## Fix
Such an action must be checked if the table has triggers and the caller is not its owner.

## Test
`CopiesIT.aForeignKeyHandsNoRevokedRowToATrigger`. It passes, and was not run without the fix. The finder's script was
not run again.
