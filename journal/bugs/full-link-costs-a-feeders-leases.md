# A feeder's full link cost its hosts their leases

## Who found it
A developer, which was a model, by reading. The simulator then showed a second cause.

## How it showed
In the simulator, hosts that could reach the log only through feeders 0.7 s away lost their leases in a storm.

## Cause
A node sent nothing but feeds on a full link, and feeds took whatever room came.

1. It dropped the leases of hosts that it had handed over.
2. It skipped heartbeats. A feeder judges its node's lag by those, so it left a healthy node, and all its hosts started over. That takes three round trips, which was more than a lease. Mending the first cause alone left 8 of 12 hosts stopped.

## Fix
`FeederLink` keeps each host's latest lease, and sends it with the next message. Heartbeats on a feeder's link no longer wait for room.

## Test
`ParentsTest.hostsBehindFarFeedersKeepTheirLeasesInAStorm`. I first gave it a case of 0.9 s each way too, and took that out before it landed. A guard needs 1.1 s of a lease, so that distance leaves under 0.4 s of slack, and guards still stop there.

## Cost
A full link carries a few kilobytes more each second, until TCP gives it up after 4 s.
