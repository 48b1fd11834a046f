# Paused feeders cost far hosts their leases

## How it showed
A tester, which was a model, paused three feeders whose 12 hosts were 200 ms from the log each way. All 12 guards were briefly refused. Killing the feeders cost none.

## Cause
The host waited 600 ms, knocked at a node, made a link, and gave its feeders another 500 ms. With about seven round trips, that took the whole lease.

## Fix
A host whose lease is late no longer gives its feeders those 500 ms, unless they say that they lack the log. In a fleet of up to five feeders it dials without knocking.
That was not enough: the guards still stopped for up to 0.6 s. So in such a fleet, a host whose last eight leases each took over 300 ms keeps a link to a node open beforehand.

## Test
`RedialTest.aHostOfASmallFleetDoesNotQueueWhenItsFeedersStall` and `aFarHostKeepsALinkToTheLogReady`. The script failed after the first step, and held after the second.

## Cost
Each far host has one more connection. In a fleet of over five feeders it opens that after a random wait, so that a slow log, which makes every host seem far, gets few handshakes at once.
