# Threads that share no lock

## The problem
Four threads started 1.1 times as many direct effects as one. Each effect makes three system calls, and all three were under the
guard's one lock. The [first lanes](guard-lanes.md) scaled by not telling the kernel of each effect, and were
[removed](rolled-back-slots.md) when that let a receipt complete early. Even without our lock, `ftruncate` takes the file's.

## Options
| Option | Verdict |
| --- | --- |
| One `eventfd` counts for all lanes | On paper. It is a sum, so one lane's effect in flight hides another's loss. |
| A guard for each thread | The prototype, at 3.9 times. Every receipt would list each lane as a component, and the log would renew and enrol them all. |
| Lanes for every guard from its start | On paper. The agent makes an `lseek` for each lane and feed, and nearly all guards are idle. |
| **A file for each lane, which a contended guard asks for, and the agent reads as part of its slot** | Built. The log, the link and the lease are unchanged. |

A lane is an ordinary new slot that the guard fills in differently, so the fd store carries it from agent to agent with no new code.
It has one page. Large effects, and all effects of a guard that is half full, take the first lane, where the limit on open tickets is counted.

## What lanes could have broken
- **An agent that lacks a lane** would report over its effects. So the slot names its lanes by a count and a digest, under its own
  count in the kernel. That name is in the word `RELEASED`, where an agent of 0.4.0 takes more than 1 for damage. A new version in the
  slot's first word would not do, since an old agent reads that only once.
- **A recall** waits until a slot is empty, and an open effect may still start another. Lanes are read in turn, so the inner effect could
  start in a lane that has been read. The agent now reads all counts before and after.
- **The lease** was under the lock. A second lock for it could leave a lane's holder unmounted behind a crowd of virtual threads, so it
  is one immutable value that any thread may replace.

`lanes.pml` has the first two, and the simulator catches `missing-lane-overlooked` at seed 247.

## Measured
`EffectsBench` runs empty effects on one grant. Each commit ran three times, in turn, on six cores of a quiet 32-core machine whose other cores
ran two more benchmarks. Threads that only read the clock scaled by 3.9 to 4.0.

| | e7a649c2: one thread | Four threads, against one | With lanes: one thread | Four threads |
| --- | --- | --- | --- | --- |
| A direct effect | 2.7 to 3.8 µs | 0.69, 0.59, 0.58 | 2.9 to 3.0 µs | 3.82, 3.41, 3.56 |
| The same while another is open | 1.5 to 1.7 µs | 0.63, 0.44, 0.66 | 1.4 to 1.5 µs | 4.03, 3.51, 3.49 |
| A receiver-enforced one | 1.3 to 1.7 µs | 0.67, 0.60, 0.58 | 1.4 µs | 3.85, 3.86, 4.15 |

The median meets the target of 3.5, and the worst run misses it.

On real processes, a guard of 0.4.0 and one with four lanes ran while the agent was replaced by one of 0.4.0, and that by a new one. The
upgrade refused nothing. Going back, which the manual does not offer, made the guard with lanes register again, and it was refused once on each thread.

## A wrong guess
A comment said that only guards of 0.3.0 have slots of revision 0, so I removed the code for them, and every test passed. The run above
then showed a real 0.4.0 guard locked out. `ReportsTest` now has that revision.
