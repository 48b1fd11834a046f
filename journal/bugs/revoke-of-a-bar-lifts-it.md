# `hold revoke` of a bar lifted it

## Who found it
A model tester, once, as a lead.

## How it showed
The command said only that nothing had ended, and the app could then be granted again.

## Cause
A bar is an open hold, and a hold's revoke closes it.

## Fix
The API refuses that request, unless it asks for a bar again. Whether an id is a bar never changes, so the check needs no
place in the log's order, and no entry applies differently.

## Test
`HoldsIT` failed without the fix. It now tries that revoke, and then checks that the bar still refuses a grant.

## Cost
A hold's revoke takes one more read of the log, which was not timed.

## A model that had the bug
`LateCallsTest` then failed on four of its eight seeds, since its model let a revoke close a bar. The model now expects the
refusal, and that the bar stays. The console had never offered that action.
