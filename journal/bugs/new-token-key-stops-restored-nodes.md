# O6, LB2: a restored node refuses a new token key

## Who found it

An independent tester, a model, on the running programs of 0.3.0. Another found a fault in the first fix.

## How it showed

After the documented step for a theft, the node would not start.

## Cause

The mark of a restore covered the token key, and was checked for good.

## Fix

After its first check it is replaced by one that covers only the authority. That says the same twice, since one changed
bit in the first version kept the node down.

## Test

`RestoredClusterIT.itsTokenKeyCanBeReplacedAndTheMarkOfItsRestoreMayRot`. It was not run without the fix. The tester's
script now exits with 0.
