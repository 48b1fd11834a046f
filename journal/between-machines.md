# The new receipt path, between machines

## The questions
One machine cannot hold 200 hosts with their 4,000 processes, and earlier prototypes that halved the p99 on one machine gained nothing between machines. So two questions need more:

1. Does `full-wide` take half the time that it takes on 0.4.0, on the same machines?
2. Does a fleet of that width lose work when the leader's region is lost at the peak?

The smallest fleet that answers them has five log nodes and a driver with eight cores each, a dispatcher, and 50 machines with four cores and four hosts each.

The first comparison showed a regression, which raised a third question for the same fleet: does keeping wide fleets off the leader remove it?

## The figures
`full-wide` was cut to 60 s, 10 million grants and 500,000 queued jobs. The builds took turns, the newer first. Times are ms, as p50 / p99. Every promise held in all 13 runs.

| first fleet | accepted | complete | cores: log, agents, components | core-seconds stolen from the log |
| --- | --- | --- | --- | --- |
| 5bf4fec2 | 19 / 44, 15 / 35, 16 / 33 | 48 / 113, 39 / 76, 37 / 76 | 4.2, 14, 27 | 178, 243, 218 |
| 0.4.0 | 13 / 35, 11 / 20, 11 / 22 | 47 / 179, 33 / 63, 27 / 53 | 5.0, 13, 16 | 431, 324, 222 |

The new metrics named a cause. The leader had taken to feeding hosts itself, which saves a hop on one machine. Here its hop took 11.9 ms against a follower's 5.7 to 7.3,
it brought the last report of 56% of the seals, and a commit took 5.0 ms against 3.4. The leader now feeds a wide fleet only over very short or very long links.

| second fleet | accepted | complete | cores | stolen |
| --- | --- | --- | --- | --- |
| 1b055941 | 15 / 39, 15 / 28, 13 / 26 | 57 / 336, 42 / 100, 37 / 103 | 4.5, 16, 26 | 527, 334, 591 |
| 0.4.0 | 14 / 26, 13 / 28, 14 / 27 | 46 / 198, 40 / 94, 50 / 103 | 4.8, 15, 19 | 392, 202, 889 |

In each of these pairs the build that lost less CPU to other tenants had the lower median. So they show no difference between the builds, and certainly no halving.
Some host's machine lost 145 to 291 core-seconds in every run, and every receipt waits for the slowest host.

The components use 40 to 70% more CPU than in 0.4.0. A change to how Unix sockets are watched was meant to mend that between the two comparisons, and did not close the gap.

## The lost region
`box-lost-site` ran once on the first fleet, with 200 hosts, 600 components and 3 million grants, for 75 s. No work was lost elsewhere, all 720,000 revokes completed, acceptance
stalled for 668 ms, and the region's hosts worked 1.1 s after its return. The median was 150 ms before the fault.

- It stayed at 222 ms for 19 s after the return. Returning hosts shunned their own site's nodes for having been cut off, and now do so for only 1.5 s. That was not timed again.
- A few revokes of the last second before the split took up to 12.1 s, although later ones completed in 5.5 s. Their calls probably stayed at the old leader.

## What I guessed wrong
That a gain on one machine would at least do no harm between machines. It is the second time that one has not carried over.
