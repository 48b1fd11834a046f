# A log node's wrong clock costs healthy hosts their leases

## Who found it

An independent tester, a model, left it as a lead.

## How it showed

In a test with a scripted log, a host had no lease for as long as the clock of the node that answered it ran at a wrong
rate. It was not shown on real processes.

## Cause

The host compares its clock with that one node's, and takes any fault for its own.

## Fix

A node already learns from its peers that its own clock is wrong. Its leases now say so, and the host drops what it had
concluded from that clock. If the host notices first, it has no lease until the node does.

## Test

`LeasesTest.nodeWhoseOwnClockIsWrongCostsNoLease` and `HostTroubleTest.aLeaseSaysWhetherItsNodesClockIsAtFault`, which
failed before the fix.
