# A caller of 0.5.1 never renews a confined token

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

Such a caller worked with the token until its end, and was then locked out.

## Cause

That release renews only tokens of the format that it knows.

## Fix

The released code cannot change. The manual and the changelog say to upgrade such a caller first.

## Test

None in the project.

## Cost, and what is left

Nothing.
