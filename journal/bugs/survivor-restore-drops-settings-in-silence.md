# A restore dropped a survivor's last settings in silence

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A declared store, a host set aside and the bar of a pool had each been confirmed. Each was dropped, and the command
exited with 0. A recovery named nothing at all.

## Cause

The command had a list of what to name, which each new kind had to remember.

## Fix

A withdrawal is applied, since it only takes access away. `LastRequests` has a case for every kind of request, and names
any setting that it does not know to be void. A recovery names them too. See [the note on kinds of
state](../kinds-of-state.md).

## Test

`KindsOfStateIT.aSurvivorsLastRequestIsKeptOrNamed`.

## Cost, and what is left

`recover start` can now exit with 4 for this.
