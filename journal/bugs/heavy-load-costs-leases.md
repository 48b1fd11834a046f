# K12 and K17, open: heavy requests and very large fleets cost leases

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

`HeavyRequestsIT` lost its lease by 0.9 s at a load average of 140. At 10,000 agents, a few guards lost theirs.

## Cause

One legal request can go through 500,000 grants. It is applied whole, on the thread that renews leases, and takes half a
second of processor. The log's work for a fleet grows with each host.

## Fix

None was tried beyond [the budget for such requests](../leases-and-ends.md#heavy-requests). A lower limit would refuse
requests that release 0.3.0 takes. Applying one in steps would let a renewal or a read see part of a batch. The fleet's
part needs a feeder that answers for its hosts as one, and more machines than there were to run it on.

## Test

`WeightsTest.aRenewalWaitsForNoMoreThanATenthOfASecondOfOneRequest` is an expected failure. It counts the work, so that
it does not depend on the machine. The large fleet has no test.

A reviewer objected that the test forbids refusing the request. That is meant, since the manual allows the request, and a
refused revoke leaves access open. The objection that it has no fleet stands.

## Refusing such a request

A later reading proposed to refuse such a batch with "split it", and to take any single target. That was not built. The request takes about 0.1 s of a lease of 3.5 s, so it does harm only on a machine that is many times too slow, while
the refusal would leave access open for every caller of 0.6.0 that does not split. The [window](../a-window-that-follows-the-commit.md) lets only one of the heaviest in at a time.
