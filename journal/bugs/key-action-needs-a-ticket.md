# A foreign key's action fails, or gives a row another patient's ticket

## Who found it
An independent tester, a model, who tried the first version of the fixes to protected tables.

## How it showed
`ON UPDATE CASCADE` and `ON DELETE SET NULL` failed, and the error asked for a `SET` clause that nobody can give them.
By the code, where the work's tickets were known, each row gained those, and would die with them.

## Cause
The trigger took the key's action for an update of the application's.

## Fix
A null, a default and the key of a table without tickets add no ticket. A protected parent's new key adds the work's if
those are known to be a source's, and otherwise fails with a remedy that works.

## Test
`ValidWorkIT.aPlainParentsActionNeedsNoTicketAndAddsNone` and `aProtectedParentsNewKeyNeedsTicketsAndTheErrorSaysHow`.
They pass, and were not run without the fix.
