# A host whose feeders fail can lose its lease before it dials the log

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
In a fleet with 40 feeders, a host whose feeders had lost the log made no attempt of its own within its lease.

## Cause
Such attempts are spread over 200 ms for each feeder of the fleet.

## Why it is open
A host cannot tell that case from an election, in which every feeder says the same. Dialling sooner is what
[feeders](../feeders.md) measured first: the fleet's handshakes then caused further elections, which cost every host its
lease. It was not tried again.

## Test
`RedialTest.agentWhoseFeedersHaveLostTheLogDialsItBeforeItsLeaseEnds` is an expected failure.
