# One slow node revived an expired token

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

One follower was a day behind, and the other was cut off. A token that all nodes had refused listed and revoked grants.

## Cause

Credentials ended by the early edge of the nodes' interval.

## Fix

`CredentialTime` is the majority's clock, kept within the log's measured bounds. It does not go back unless an operator
confirms an earlier time.

## Test

`SteppedTokensTest.oneSlowClockBesideAnAbsentNodeRevivesNoToken` and `norDoesAStepBackOfAllClocks` fail on 0.6.0. The
tester's script now holds.

## Cost, and what is left

Not timed. A cluster that was founded with its clocks ahead ends tokens early by that error until the time is confirmed.
A node that restarts just after a step back of under a minute forgets that part.
