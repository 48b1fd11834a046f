# Waking the guards

Guards are no longer woken for each revoke: see [scanning](scanning-slots.md).

## The problem
A receipt needs each guard's own acknowledgement, so a storm must wake 250 processes on each 8-core host
over and over. At 667 revokes a second, one wake-up for each would be 167,000 a second on every host.
Rounds cap that, and trade latency for CPU.

## Options
- **Bell.** The agent wakes all guards with one futex call when there is news, at most once a spacing.
- **Tick.** Guards wake on a shared 4 ms tick, and the agent wakes nobody (cf04286, removed in 2d5d8c6).
- **Relay.** The agent wakes 8 guards and each wakes 8 more, to take the waking off the agent's one
  thread (d2308b5, removed in a0af29f).

All three were measured at d2308b5 with `agent/bench Rounds 250`: real processes that each run ten 20 ms
effects a second, 667 revokes a second, 10 s a row, timed from the feed's sending to the report's arrival.
They were pinned to 8 or 9 cores, but **the machine was shared and overloaded**. The CPU columns repeat
well. The latencies compare only roughly, and are far from what a host of its own would give.

| | spacing, grace (ms) | p50 (ms) | p99 (ms) | barred | guard CPU | agent CPU | machine's load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bell | 2, 30 | 10.9 | 28.6 | 0 | 0.85% | 26% | 154 |
| bell, three runs | 4, 30 | 9.5 to 10.5 | 29 to 64 | 0 to 0.004% | 0.74 to 0.85% | 29 to 32% | 104 to 162 |
| bell | 8, 30 | 10.3 | 23.1 | 0 | 0.60% | 22% | 158 |
| bell | 4, 10 | 7.8 | 20.7 | 0.012% | 0.90% | 37% | 95 |
| bell | 4, 5 | 9.1 | 21.1 | 0.038% | 0.98% | 36% | 83 |
| relay | 2, 30 | 18.1 | 55.2 | 0.029% | 0.95% | 11% | 178 |
| relay, two runs | 4, 30 | 22 to 23 | 58 to 66 | 0.009 to 0.031% | 0.79 to 0.88% | 10 to 12% | 160 to 195 |
| relay | 8, 30 | 19.1 | 60.1 | 0.010% | 0.65% | 9% | 191 |
| tick, three runs | 4, 30 | 13 to 35 | 72 to 311 | 0.004 to 0.007% | 0.91 to 1.02% | 10 to 15% | 95 to 266 |

With no revokes, a guard used 0.08 to 0.09% of a core with the bell and 0.83 to 0.94% with the tick.

## The choice
**The bell.** The tick fails the idle target of 0.5% by itself, and was no quicker in a storm. The relay did
free the agent, but doubled the median here, probably because each link of the chain waits for a busy core.
It may do better on idle cores, which I could not test. Even a grace of 5 ms stayed under 0.1% barred. The
default was set at 30 ms all the same, as these workers are small and hardly collect garbage.

The agent learns of the last answer by polling, from 100 µs backing off to 1 ms, and only while an answer is
owed. Having the last guard wake the agent would need memory that every component can write, and an atomic
step on each guard's path. Java's selector rounds timeouts up to a millisecond, hence native epoll.

## What failed
I guessed a wake-up at 5 to 10 µs. The guard CPU above is at least 30 µs for each, and waking 250 guards
occupies the agent for over a millisecond.

That exposed a collapse. The agent first rang as it applied each feed, if the spacing had passed. Once a
ring took longer than the spacing, it always had passed, so each queued feed paid for a ring of its own and
the queue grew: p50 150 to 255 ms and p99 1 to 1.9 s at a spacing of 2 ms. The agent now applies everything
that has arrived before it rings, and leaves a quarter of the spacing free after a ring (6057339).

The figures above are from before the guard's loop was cut down and the log began to space the rounds.
[receipt-latency.md](receipt-latency.md) carries on from here.
