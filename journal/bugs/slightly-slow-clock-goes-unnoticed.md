# K38: a lease on a slightly slow clock outlasts the bound

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

By arithmetic, a host whose clock ran at 0.82 to 0.9 kept a lease for up to 4.27 s.

## Cause

Two permitted clocks can differ by 0.82, so the check could not call that a fault.

## Fix

It still cannot: a host at 0.85 beside a log at 1 looks exactly like one at 0.9 beside a log at 1.06. So the lease is
shortened instead. A host whose clock is provably slower than the log's counts each lease from that much earlier, and
the bound then holds if either clock is permitted. The proof needs two renewals, so a lease that is already running when
the rate changes is not shortened.

That rest, `newly-slow-clock-keeps-its-lease`, is a limit in the manual, and no fix is possible. A host that is cut off as its
clock slows has only that clock, and sees exactly what a host with a permitted clock sees. Whatever margin is chosen, a
still slower clock exceeds it.

## Test

`LeasesTest.leaseOnASlowerClockLastsNoLongerThanOnTheLogs`, which showed a lease of 4.21 s at a rate of 0.83 without the
fix. It replaces an expected failure which asked for the lease to be cut, as no rule can do without also cutting
permitted hosts. `LeasesTest.leaseThatIsRunningWhenTheClockSlowsOutlastsTheBoundOnlyByThatRate` asserts the limit.

## Cost

A permitted slow host beside a fast log has a lease of 3.2 s of true time, as a fast host always had.
