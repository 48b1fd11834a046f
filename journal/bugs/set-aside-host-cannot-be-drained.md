# A host that was set aside could not be drained, and passed for a stranger

## How it showed
Testers, which were models, found three faults. After its agent had restarted, `agent drain` exited with 3. After a recovery, the status told the operator to remove its table (`set-aside-host-is-told-to-drop-its-table`).
And `up` waited 90 s for its lease, and then killed the nodes that `host readmit` needs (`up-kills-cluster-with-host-set-aside`).

## Cause
The leader dropped such a host's joins, for fear that receipts would wait for a new table. But a table has no components until it has had a lease, so none waits for it. And `up` expected a lease of every host.

## Fix
The special case is deleted: the host joins, and only its renewals are refused. `up` does not wait for it.

## Test
`SlowHostsTest.aHostThatIsSetAsideJoinsButGetsNoLeaseAndHoldsNoReceipt` replaces the test of the special case, and `SetAsideIT.aClusterComesUpWithAHostThatIsSetAside` is new. Neither was run on the old code.
The first two scripts held. The third was not run again.

## Cost
Such a host now stays in the status, and counts for the alert of fenced hosts, for as long as its agent runs.
