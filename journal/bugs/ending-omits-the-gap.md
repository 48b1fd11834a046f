# A grant's ending left out a recovery's gap

## Who found it

A tester, a model, in the console of 0.6.0.

## How it showed

The page said that a hold had stopped a grant since a time after which a guard had worked for 40 s. It gave an end date
after which a guard had worked for 20 s.

## Cause

The gap had lifted the hold and extended the end. The words allowed only for an earlier revoke there.

## Fix

An ending allows for both. A first version added its words whenever any gap followed the hold, even one after the
revoke. `GrantStatusIT`'s random histories refused that on all three seeds. The gap must lie between the two.

## Test

`GrantStatusIT.anEndingAllowsForALiftOrALaterEndInTheGap`.

## Cost, and what is left

Not timed.
