# A confined token used up a patient's holds

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

It placed three holds of the case `(in doubt)` on each of 334 grants of one patient. Nobody could then hold her grant to
another app.

## Cause

A connector's holds have places of their own, outside the token's share, and yet counted towards her 1,000.

## Fix

From entries of version 9 on, up to three such holds on each of her grants do not count. Putting them inside the share
was rejected, since a connector that cannot hold must revoke. Only her own grants have such places, so her row is
bounded as before.

## Test

`ConfinedTokenTest.itsConnectorsHoldsTakeNoRoomFromOtherApps`.

## Cost, and what is left

A request for a patient who has over 1,000 holds goes through her grants once. Not timed.
