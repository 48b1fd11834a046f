# RA1: a late renewal kept a rebooted host's old table, and hid an absent component

## Who found it
An independent tester, a model, who read the code behind the promises of release 0.3.0.

## How it showed
A host died, and returned with a new table and without its declared component. One renewal from before its death arrived
after the new table had joined. The old entry then stayed for an hour: receipts counted the dead component as
registered, showed nothing absent, and named the healthy host under `expired_hosts`.

## Cause
An old table was evicted only if its successor was first seen after its last renewal, which one late renewal makes false
for good. The code also took the last table of a name for the newest, though a node that loads a snapshot meets them in
a hash map's order.

## Fix
A table with no lease left also goes once a table with a higher number has renewed more than a fence wait after it.

## Test
`SealsTest.aLateRenewalOfARebootedHostsOldTableOnlyDelaysItsLeaving` failed before the fix.
