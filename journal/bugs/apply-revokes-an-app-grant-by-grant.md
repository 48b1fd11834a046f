# Open: `recover apply` repeats an app's revoke grant by grant

## Who found it

A tester, a model, who tried the fix for tickets from a gap.

## How it showed

For an app with 60,000 grants that was revoked in the gap, the command took 88 s, where 0.5.0 took 6 s. That was one run
each, on a starved machine. All access stays held meanwhile.

## Cause

Two fixes add up. An app's grants are now [revoked before the app](lost-ticket-can-count-as-revoked.md). Those revokes
also have [a case](console-misstates-recoveries-and-holds.md), and the client groups only revokes that have none. The
developer foresaw both costs, guessed at 10,000 revokes a second, and measured nothing. The tester saw 680. `recover
finish --revoke` takes the same path.

## Fix

None has been tried. While the log is closed no grant can be newer, so the revokes need no condition and can go in
batches. The change stays because the old bug lost data, and this one costs time.

## Test

The repository has none.

## Cost, and what is left

The manual states the cost.
