# A patient's search missed an app's hold after a step back of the clocks

Its fixer, a model, found this by reading [the new status of a grant](../grant-status.md). `StepBackSearchTest` shows it.

A search for a patient lists an app's lifted hold only if it stopped one of their grants, which it judged by the times of the two.
If the clocks were set back in between, the hold seemed to be the earlier, and was left out.

| Option | Verdict |
| --- | --- |
| A position in each grant's row | Exact, but 4 or 5 bytes on each grant's 51, and no older row has one. |
| Never date a grant before the last hold | After a wrong year has been mended, every grant would have a false time for a year. |
| Note each step back of the requests' times | The early edge of a time jitters, so the list would fill with steps of no consequence. |
| **Note each hold that is dated before the latest grant** | Chosen. It happens only after a real step, and costs a grant nothing. |

The ledger keeps the highest time of granting, and the position of the first hold that is dated before it. For a grant up to that time,
holds from that position on are no longer ruled out by their times. They are listed with the mark `perhaps_unaffected_by`. Holds from
before the step are judged as ever. It keeps 64 such notes, and merging the two oldest doubts more holds and none fewer.

Steps from before the upgrade were not noted. A recovery's hold is judged by the start of its gap, and is doubted only after a noted step.
