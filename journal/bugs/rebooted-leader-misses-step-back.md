# Open: a rebooted leader misses a step back

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, the clocks went five hours back during the leader's reboot, and a grant was live an hour after its end.
It has not been shown on the running programs.

## Cause

A leader with no reading of its own asks the members only about steps ahead.

## Fix

None was tried, for lack of time. A clock that is before the log's last request shows part of a step. For the rest, probes
must give each member's latest time as well as its earliest, and the leader must tell a step from the mending of one.

## Test

`WrongClocksTest.aStepBackDuringARebootLetsNoGrantOutliveItsEnd` is expected to fail.

## Cost

None.
