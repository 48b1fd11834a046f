# A limit: a new leader is slow at first

## Who found it

A developer, a model, who timed changes of leader.

## How it showed

After a leader was killed, the slowest receipt took about 0.7 s, and more on few cores. Nothing is lost.

## Cause

A follower never runs the leader's part of a revoke, so the JVM has not compiled it.

## Fix

None. `docs/log-nodes.md` states it. Six settings of the compilers and collectors
[were tried](../fast-failover.md), and none brought it under 200 ms. No design gives a change of leader a time limit,
since an election needs messages that may be late.

## Test

None. The delay is the compiler's, so any limit would pass on some machines and fail on others.
