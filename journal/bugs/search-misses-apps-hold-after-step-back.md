# Open: a patient's search can miss an app's hold after a step back of the clocks

Its fixer, a model, found this by reading [the new status of a grant](../grant-status.md). It has not been run.

A search for a patient lists an app's lifted hold only if it stopped one of their grants, which it judges by the times of the two.
If the clocks were set back in between, the hold seems to be the earlier. A search that also names the app lists it. Comparing
positions in the log would end it.
