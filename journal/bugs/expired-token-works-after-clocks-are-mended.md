# A token outlived its end after all clocks were mended

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

All nodes started a day behind and were put right. A token that was then issued for 10 s still revoked 30 s after its
end.

## Cause

Credentials went on from the time before a step ahead, so that a wrong step locks nobody out. The nodes cannot tell a
wrong step from a correction.

## Fix

The token can. If it starts over a minute after the measured time, its issuer believed the new time, so it ends and is
renewed by the wall clocks. Older tokens still go by the measured time.

## Test

`SteppedTokensTest.aTokenFromAfterTheClocksWereMendedIsRenewedAndEndsByThem` fails on 0.6.0, and
`aStepAheadOfAllClocksLocksNobodyOut` guards the other side. The tester's script now holds.

## Cost, and what is left

Not timed. A token from before the step, or one that a node issues meanwhile, lives for its own length as measured,
although its printed end is in the old time.
