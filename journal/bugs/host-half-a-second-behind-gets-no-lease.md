# A host half a second away got no lease

## How it showed
A tester, which was a model, delayed hosts' links while revokes flowed. They kept their leases at 450 ms each way, and all lost them at 550 and 700 ms.

## Cause
The leader turned down a request whose position was a second and two commits old. That age includes the request's own way back.
The new test found a second cause. A node dropped a lease if the link was full at that moment, while feeds took whatever room came free. At 700 ms the simulated host got ever fewer leases, and then none.

## Fix
The allowance is the lease less 1.5 s, which is 2 s by default, and a second at least. A lease that finds the link full goes with the next feed. A far host gives a new parent half as long again as its last lease took.
See [leases by any path](../leases-by-any-path.md).

## Test
`ParentsTest.aFarHostKeepsItsLeaseInAStorm` failed at 700 ms until the second cause was mended. `ParentsTest.aHostThatTrailsByMoreThanALeaseIsFencedAndThenDelaysNoReceipt` and two cases of `SealsTest` pin the other edge.
The script held at 550 ms.

## Cost
A host that trails by one to two seconds now keeps working, and every receipt waits for it, until an operator sets it aside. The bound and the fence wait are the same.
