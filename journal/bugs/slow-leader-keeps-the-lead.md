# Open: a leader on a slow machine keeps the lead

## Who found it
A developer, which was a model, in [a national run](../national-run.md). One node's machine needed more processor time for the same work, and acceptance took 124 to 150 ms under it, against 57.

## The terms of the judge
Three nodes took 5,000 revokes and 1,500 grants a second. The leader had two cores, which twelve spinning processes then shared. The judge logged its terms each second.

| | before | throttled |
| --- | --- | --- |
| The mean delay, which must pass 150 ms | 4 to 8 | 10 to 34 |
| The core's share of a processor | 0.21 to 0.32 | 0.09 to 0.14 |
| The share of time paused, which must reach 50% | 0 | 0 to 5 |
| The followers' delay, ms | 3 to 34 | 0 to 3 |

Meanwhile acceptance took 81 / 466 ms, and receipts 377 / 2,399. In a like run, receipts left up to 860 ms after their seals.

## Cause
`outpaces` is never reached. The judge times the core, which has priority, and a thread that sleeps, which the kernel wakes promptly. The time goes in the API's loops, which it does not see.

## Why it is open
No change was made, since each signal that would see this also sees plain overload, and a needless election in a storm costs more than a slow leader.

| Signal | What is wrong with it |
| --- | --- |
| The wait in the intake, or in the API | Any flood makes it a second. |
| The threads' wait for a processor | On healthy nodes at the national peak it is already about as long as their work. |
| Processor time for the same work, such as the history's writer | It is free of load, and is the one to try. It differed by half between healthy nodes, and cold code would pass for a slow machine. |

## Test
There is none, since what the judge is given here is what a healthy leader gives it.
