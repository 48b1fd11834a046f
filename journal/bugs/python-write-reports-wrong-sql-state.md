# Python reported the wrong error for a broken constraint

## Who found it

A model tester, on the running programs of 0.5.0 (SC14).

## How it showed

An insert of a key that existed raised `UndefinedObject`, so `except UniqueViolation` never ran.

## Cause

After waiting for the other row to be durable, the check fails the transaction again with a statement of its own. A
remote caller reports the server's last error.

## Fix

That statement is not sent to a remote caller, which rolls back by itself. The fix is in the sidecar, so it also mends
other clients of the protocol.

## Test

`test_a_write_that_breaks_a_constraint_says_so` in `tables.py`.

## Cost

None.
