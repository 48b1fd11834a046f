# A refused `token issue` left a token

## Who found it

A tester, a model, who followed only the manual of 0.6.0.

## How it showed

With `--out` naming a directory that existed, the command failed, and `token list` had a valid token that nobody held.

## Cause

It issued the token first.

## Fix

It tries the directory first.

## Test

`RestoreStepsIT.aTokenThatCannotBeSavedIsNotIssued`.

## Cost, and what is left

Not timed.
