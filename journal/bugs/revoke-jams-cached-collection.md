# A revoke jammed a live parent's cached collection

## Who found it

An independent tester, a model.

## How it showed

After its children's revoke, a parent's list got one 403 and then 500 at every request.

## Cause

The child was evicted, but the cached collection still named it.

## Fix

The service does not start with a cached collection of protected rows. The entities may stay cached.

## Test

`WiringIT` has the case `Listing`, and failed with the starter of 0.5.0. The tester's script now holds.

## Wrong guesses and failed fixes

Evicting the collection with its child was not built. The child may have left the cache or been purged first, and the
cached ids are revoked data themselves.

## Cost

Each use of such a collection needs a query. That was not measured.
