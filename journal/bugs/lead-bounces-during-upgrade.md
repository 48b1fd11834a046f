# The lead bounced during an upgrade

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

Once the leading site's node was upgraded, the older leader handed it the lead every 10 s, and it handed that back.

## Cause

The rule for sites knew nothing of releases.

## Fix

The older leader's code cannot change, so the upgraded node must decline. At the leading site, it calls itself reluctant
while it follows an older release. Hiding its site was rejected, since the status and changes of members read that.

## Test

`FailoverTest.theLeadingSiteDoesNotAttractTheLeadFromAnOlderRelease`.

## Cost, and what is left

An older leader that is slow does not hand over to such a node either.
