# A fix let a grant that was dated in doubt escape a refused denial

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

One node was down, and the leader had rebooted an hour ahead. Grants were dated by that clock. A newer denial that the
loader refused then held none of them.

## Cause

I took the latest possible date to be safe for every reader. It is for those that revoke an older grant, and not for
those that spare a newer one.

## Fix

A row notes that its date is ahead of the clocks, and the list then repeats it as `granted_before`. The FHIR loader
takes no such grant for newer than anything.

## Test

`OneWrongClockTest.aGrantThatIsDatedByTheLaterOfThemSaysSo` checks the mark. The loader's part has no test of its own.
The tester's script failed before, and now holds.

## Cost, and what is left

A few bytes for each such grant. Keycloak's connector does not read the mark. Its late withdrawal holds a grant that
seems newer, and its check for an unused consent was not examined.
