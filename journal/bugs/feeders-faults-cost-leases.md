# A host whose feeders fail can lose its lease before it dials the log

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
In a fleet with 40 feeders, a host whose feeders had lost the log made no attempt of its own within its lease.

## Cause
Such attempts are spread over 200 ms for each feeder of the fleet.

## Fix
Such a host [queues at the log nodes](../feeding-a-site.md#when-all-of-a-hosts-feeders-fail), which let it in once they have a leader and room. That was not enough between machines:
pausing the feeders of 2,016 hosts stopped guards 6,117 times in 0.6.0, although this page and the README said that such a fleet kept its leases.

In a fleet of 6 to 32 feeders, each host now [keeps an idle link to one node](../leases-by-any-path.md#all-feeders-are-paused). The same pause then stopped no guard, in one run.
`ParentsTest.hostsWithALinkToTheLogHaveLeasesFromItWithinASecondOfTheirFeedersPause` fails without the change.

## Why it is still listed
The hosts of a larger fleet still queue. A node lets in 500 to 2,000 hosts a second, and a host has under 2 s before its guards stop. So a small log cannot take many thousands in time, and no larger fleet was run.

## Test
`RedialTest`, `KnocksTest` and `FeederIT` cover the queue. `KnockingFleetTest` is the expected failure. It queues 6,000
hosts at one real node, which can let in about 5,000 before their leases end, however many cores it has. It makes no handshakes, so
whoever raises that rate must also show that the handshakes cause no election. No fix was tried.
