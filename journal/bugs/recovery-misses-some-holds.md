# Partly fixed: a recovery missed some holds

## Who found it

A fixer, a model, from reading the code. A tester, also a model, found the third case in a record of clients' requests.

## How it showed

A second export that put a confirmed grant's start in the gap changed nothing. A hold on an app with no live grant left
no trace in hosts' tables. A hold on a grant that the gap had revoked and given again was in the tables, and `recover
apply` passed over it.

## Cause

Each step looked only at live, unconfirmed grants. But a hold also keeps a grant from being given, and a confirmation
can be wrong.

## Fix

`recover confirm` places an ordinary hold on a confirmed grant that a later file contradicts. Making it unconfirmed
again was rejected, since `recover finish --revoke` would then end it unseen. An app's cell is held even with no live
grant. The log lists ended grants that still have their numbers, and the command holds those that a table shows as held,
even if a revoke by hand came first.

## Test

`GapEvidenceIT` has all three. `LostTicketsTest.hostsHearOfAHoldOnAPatientWithNoGrant` is the expected failure.

## Cost, and what is left

If the gap gave an ended grant's number to a stranger and held that stranger, the ended grant gets the hold.

A table has numbers and no names, as promised. So no fix can have it show a hold on someone who has no number in the
recovered state. A grant that an earlier recovery has yet to confirm has no spare value in its cell for a second hold. A
further phase would halve the holds that a recovered grant can take, and was not tried.
