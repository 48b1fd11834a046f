# A header's file was sent with its name

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

A receiver got `Authorization: Authorization: Bearer abc`.

## Cause

The manual asks for a file with the header, and the code took it for the value.

## Fix

The name is taken off.

## Test

Only the tester's script.

## Cost, and what is left

Not timed.
