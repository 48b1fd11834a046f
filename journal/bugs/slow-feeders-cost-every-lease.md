# Slow feeders cost every lease

## How it showed
A tester, which was a model, slowed the feeders' links to 550 ms each way. All 8 guards behind them were refused for as long as that lasted, though they could reach the log. Cutting those links cost none.

## Cause
A feeder counted as serving while its heartbeats came, so the host never dialled the log.

## Fix
An agent whose lease is over a second old queues at the log's nodes, and keeps that link while its feeders trail. It moves there by the rules that it had, but tries the node before its other feeders.
A feeder's lease that leaves less than a second is no answer. See [leases by any path](../leases-by-any-path.md).

## Test
`RedialTest.feedersThatSendHeartbeatsAndNoLeasesCostOneLinkToTheLogWhileThatLasts` covers the dialling alone. The script held, but [the wider allowance](host-half-a-second-behind-gets-no-lease.md) would be enough at its 550 ms.
Feeders that are over a second away were not run.

## Cost
Not timed. If the log itself is slow for over a second, hosts behind feeders now queue at its nodes, as they already did in a long election. That has not been run with a large fleet.
