# Speed at the limits

## The questions for many machines
One machine of 32 cores cannot hold 2,000 agents with 20,000 guards, and shows only about half of a burst's gap.

1. In three regions and with the same leader, where does a receipt's time go, for even traffic and for bursts of 40,000?
2. Did the first fixes of 0.6.1 to leases and to the client cost time, or end the stops at a storm's start?
3. What does each change to the windows, the feeding and the warm-up gain by itself, in turns with 0cc82f9c?
4. Does any guard stop or any grant fail with all feeders paused, with the leader's region lost, or at 25,000 revokes a second?
5. Do 10,000 hosts keep their leases?
