# The new receipt path, between machines

## The questions
One machine cannot hold 200 hosts with their 4,000 processes, and earlier prototypes that halved the p99 on one machine gained nothing between machines. So two questions need more:

1. Does `full-wide` take half the time that it takes on 0.4.0, on the same machines?
2. Does a fleet of that width lose work when the leader's region is lost at the peak?

The smallest fleet that answers them has five log nodes and a driver with eight cores each, a dispatcher, and 50 machines with four cores and four hosts each.

The first comparison showed a regression, which raised a third question for the same fleet: does keeping wide fleets off the leader remove it?
