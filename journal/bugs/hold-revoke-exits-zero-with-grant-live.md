# `hold revoke` exited with 0 while a grant was live

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

It exited with 0 beside a live `Patient/8`, when it ended nothing, and on a repeat after its target was granted again.

## Cause

It printed the receipt, and made none of the checks of `revoke`.

## Fix

It previews its target afterwards, and exits with 4 in those cases. A preview that fails now gives 4 too, for `revoke`
and `hold place` as well. The HTTP reply is still only the receipt.

## Test

`HoldsIT`, which was not run without the fix. The tester's script now passes.

## Cost

The command makes one more request, and can exit with 4 where it gave 0.
