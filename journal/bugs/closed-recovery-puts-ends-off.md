# Open: a closed recovery puts off the revokes of ends

## Who found it

A model that compared the promises with those of the last release. The bug had been written in as an exception.

## How it showed

In a unit test, a grant whose end came before `recover apply` stayed held, and was revoked only after that command.
No work runs under it meanwhile. Its receipt and its purge are late. Since a recovery began to leave the time in doubt,
the revoke waits for `time confirm` as well.

## Cause

It is the price of [another fix](lost-ticket-can-count-as-revoked.md#ends-wait-for-the-opening). An end's revoke and the
repeat of a gap's revoke of the app would add up, and a purger would delete data from the gap.

## Fix

None was built. Revoking at once brings that loss back, which is worse. Both promises could hold if a revoke of an app in a
closed recovery went grant by grant. That keeps the revoke waiting for a walk over every patient, and does not cover an
app's revoke that the recovery owes from a survivor's last entries.

## Test

`RecoveryTest.aGrantIsRevokedAtItsEndWhileARecoveryIsClosed` is expected to fail.

## Cost

None.
