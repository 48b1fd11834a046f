# Cluster time

## The problem

Receipts print wall times, and any node's wall clock may step or drift. `now()` must return an interval
that holds the true time. It is called for every revoke, so it cannot ask anyone.

## The method

Each node offers an interval: from its wall clock to what that clock would read had it never stepped,
which it knows from CLOCK_BOOTTIME. A step either broke the clock or mended it, so one end is right, even
if every node steps. A step that is undone leaves no trace.

If a majority of those intervals hold the true time, it lies between the median of their starts and the
median of their ends. If no majority is within 2 ms of each other, we cover all the clocks, so that one
right clock is enough.

## Width

A reading of another node ages on our own clock, which may be 10% off, so it widens by a fifth of its age.

| option | width |
| --- | --- |
| Read the clocks with each heartbeat, every 40 ms | up to 8 ms, by arithmetic; not built |
| Trust our own clock between checks | none, but false for a while after its rate changes; not built |
| Ask one node every 5 ms, in turn (25 ms on a follower that has stamped nothing for 10 s) | p50 1.2 ms on three nodes and 2.4 ms on five, measured on a busy machine |

We took the last. It costs each node 200 calls a second, whatever the cluster's size. The period is [now 12 ms](quiet-log.md).

## Rates

Two allowed clocks can differ by 1.1 / 0.9, so only a larger ratio against most of the others proves a
node wrong. A rate of 1.15 goes unnoticed by that check. A single such node does not move the interval.

## What the log nodes cannot see by themselves

- A majority that drifts at the same rate looks like a minority drifting the other way.
- A node that starts while its clock is stepped takes that time for right.

`ClusterTimeTest` tries 50,000 mixes of rates on a minority and steps on any nodes.
