# O10: a failed join uses up its token

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

While a member was withdrawn, a join failed, and its repeat blamed a thief.

## Cause

The answer needed every member's address, after the token had been claimed, and the command then dropped its key.

## Fix

A withdrawn member is left out. The command saves its key first, and uses it again.

## Test

`WithdrawnNodeIT.aHostCanEnrolWhileItIsStillAMember`. It fails on the jars of 0.3.0. No test covers the command's second
try. The tester's script now exits with 0.
