# A day's delay turned a hold into a revoke

## Who found it
A model tester, on release 0.6.0. The manual stated the rule.

## How it showed
The file with a replacement was loaded 25 hours after the one with the withdrawal, and the ticket was gone.

## Cause
The leader took the passing of a day for proof that no replacement existed.

## Fix
`DueWithdrawals` is deleted. The hold stays until a whole export, a new consent or a person closes it. Every load says
how many wait, and `FencelineHoldUndecided` warns after two days. The gauge of the oldest hold could not serve for that
alert, since a bar is open for good.

## Test
`WrongClocksTest.noTimeTurnsAWithdrawalsHoldIntoARevokeAndTheStatusKeepsNamingIt` replaces the four tests of that day. I
did not run it without the fix.

## Cost
Someone who loads only partial files must now act to have withdrawn data purged. A leader of 0.6.0 still revokes after a
day, until it is upgraded.
