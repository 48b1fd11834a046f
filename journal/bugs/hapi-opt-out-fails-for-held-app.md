# A hold on one app made HAPI drop a patient's No to the others

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
The write got 422, and the other apps stayed live.

## Cause
An earlier fix refused every write with a new permit under a hold.

## Fix
A write that also takes access away is stored and gets 503, and its grant follows the lift. An opt-out with an exception
is now also held if its transaction is refused.

## Test
`HapiServerIT.aHoldOnWhatAWriteAddsKeepsNothingLiveThatItTakesAway` and
`HapiJpaIT.anOptOutWithAnExceptionIsHeldWithItsRefusedTransaction`. I ran neither without the fix.

## Cost
If that opt-out is sent again under a new id, someone must lift the hold on its exception.
