# The national run

## The questions for many machines
Each dimension of the national size has been run alone, but never all of them together. One machine of 32 cores is saturated by 2,000 agents with
one guard each, so it cannot hold 20,000 guards.

1. With default settings, do five log nodes of four cores in three regions carry the peak for 2,000 hosts and 20,000 guards for 15 minutes?
2. What does the loss of the leader's region then cost the other two?
3. How far is that from the floor and from 04dc6709, in turns on the same machines?
4. Do 10,000 hosts keep their leases, once the cause of their reconnecting is mended?

A short run comes first, so that what it shows can still be mended. The long one is of the release's build.
