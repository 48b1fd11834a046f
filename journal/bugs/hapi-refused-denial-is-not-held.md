# HAPI said HELD of a grant that was live

## Who found it
A model tester, on release 0.5.0.

## How it showed
Only the first of two refused denials in a transaction was held, and a tag on the stored permit lifted a hold.

## Cause
The first refusal was thrown at once, and any later version replaced a refused denial.

## Fix
All refusals are collected, and the transaction's readable denials are held with them. A version that says the same
under the same date replaces nothing.

## Test
`HapiJpaIT.everyDenialOfARefusedTransactionIsHeld` and `onlyAVersionThatDecidesSomethingLiftsARefusedDenialsHold`. I
made no run without the fix. The tester's script now holds.

## Cost
None is known.
