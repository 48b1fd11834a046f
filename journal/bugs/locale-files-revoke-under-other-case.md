# The C locale filed revokes under a mangled case

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

`revoke --case` with an umlaut exited with 0, and the case's bundle then lacked those revokes.

## Cause

The JVM decodes arguments by the locale. Only the options of a target were checked for what it could not read.

## Fix

One converter checks every text argument of every command.

## Test

`HoldsIT`, which was not run without the fix. The tester's script now passes.

## Cost

A case that is already stored in mangled form can be named only through the API.
