# Modelling leases in Spin

## The problem

Spin has no clocks, and the argument for the bound is all about clocks. Absolute readings would make the
state space endless.

## The choice

Every deadline is kept as the units left until then. One process ticks true time, and runs down each
machine's counters by 1 or 2, chosen afresh at each tick. That is far more drift than 0.9 to 1.1, but the
argument uses only the two extremes, and small numbers keep the search complete. Pauses, splits and late
messages need no code, because nothing forces any other process to move between ticks.

Leadership is left out altogether: any replica may seal at any time. That is stronger than modelling
elections, and it is what the sealer relies on.

| replicas | states | time |
| --- | --- | --- |
| 2 | 20.8 million | about 100 s |
| 1 | 1.2 million | 4 s, with the eleven faulty variants beside it |

Both hold. Replicas meet only through the log, so the second adds no behaviour, and CI runs one.

## What it showed

The first design said that a guard "reads table and lease". The order matters. Read the table first, and
a guard can see the old epoch, stall, and then read a lease that was granted after the revoke. Its slot
keeps the receipt honest, but the effect lands past the bound (`-DTABLE_BEFORE_LEASE`). The same goes for
moving an open effect's deadline.

The model leaves out the registry, several guards and weak memory ordering. The simulator covers the first
two, and a stress test across real processes the third.
