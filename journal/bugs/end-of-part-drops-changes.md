# The end of a part dropped changes that a later transaction confirmed

## Who found it

An independent tester, a model.

## How it showed

Under open-in-view, a request got 200 although its change was not stored. One change was to an entity from outside the
part, and the other was a child that the part had added to a collection.

## Cause

Detaching a part's entities cascaded to others, and the check for changes looked at no collection.

## Fix

`PartEntities` first works out all that a detach would reach. Nothing is detached if one of those is from outside the
part, has a changed collection, or has yet to be inserted, updated or deleted.

## Test

`WardIT.theEndOfAPartDropsNoChange` failed with the starter of 0.5.0, under both versions of Boot. The tester's script
now holds.

## Wrong guesses and failed fixes

The first version unwrapped every loaded proxy. A proxy whose row is revoked counts as loaded and throws when it is
unwrapped, so an export that should have gone on was reset. `ChartsIT.aLaterPartFollowsNoAssociationToARevokedRow`
caught that before it landed.

## Cost

More entities stay, and their tickets with them. A part now also lists its context's entities as it begins, which was
not measured.
